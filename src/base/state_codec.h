#pragma once

#include <boost/pfr/core.hpp>
#include <chrono>
#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <tuple>
#include <variant>

#include "base/errors.h"

// Encodes plain data for the next process on this machine: numbers, times, strings, containers, and
// the fields of structs. It is no stored format. A reader must have the same get_state_layout(),
// and must have verified the bytes.

namespace blobpool {

/// Identifies the structure of every type that this program encodes.
std::uint64_t get_state_layout();
bool add_state_layout(std::string description);

struct StateWriter {
  void write_number(std::uint64_t number);

  std::string bytes;
};

struct StateReader {
  std::uint64_t read_number();
  std::string_view read_bytes(std::size_t size);

  std::string_view bytes;
};

namespace state_codec {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
concept Number =
    (std::convertible_to<T, std::uint64_t> && !std::floating_point<T>) || std::is_enum_v<T>;
template <typename T>
concept Time = kIsInstance<T, std::chrono::time_point> || kIsInstance<T, std::chrono::duration>;
template <typename T>
concept ByteArray = std::same_as<T, std::array<unsigned char, sizeof(T)>>;

template <typename T>
auto tie_fields(T& value) {
  if constexpr (kIsInstance<std::remove_const_t<T>, std::pair>) {
    return std::tie(value.first, value.second);
  } else {
    return boost::pfr::structure_tie(value);
  }
}

template <typename T>
struct Element : std::type_identity<typename T::value_type> {};
template <typename T>
  requires requires { typename T::mapped_type; }
struct Element<T> : std::type_identity<std::pair<typename T::key_type, typename T::mapped_type>> {};

template <typename T>
std::string describe_type();

template <template <typename...> typename Template, typename... Types>
std::string describe_types(const Template<Types...>* /*list*/) {
  return (std::string("(") + ... + describe_type<std::remove_cvref_t<Types>>()) + ")";
}

template <typename T>
std::string describe_type() {
  if constexpr (Number<T> || Time<T> || ByteArray<T> || kIsInstance<T, std::shared_ptr>) {
    return typeid(T).name();
  } else if constexpr (kIsInstance<T, std::optional> || kIsInstance<T, std::variant>) {
    return "variant" + describe_types(static_cast<T*>(nullptr));
  } else if constexpr (std::ranges::range<T>) {
    return "list" + describe_type<typename Element<T>::type>();
  } else {
    return typeid(T).name() +
           describe_types(static_cast<decltype(tie_fields(std::declval<T&>()))*>(nullptr));
  }
}

/// Its use adds `T` to get_state_layout() before main() begins.
template <typename T>
inline const bool kIsRegistered = add_state_layout(describe_type<T>());

template <typename... Types>
std::variant<Types...> make_alternative(const std::variant<Types...>& /*type*/, std::size_t index) {
  return std::array<std::variant<Types...> (*)(), sizeof...(Types)>{
      [] { return std::variant<Types...>(Types()); }...}
      .at(index)();
}

/// A `Writer` that is given a shared pointer must have write_pointer().
template <typename Writer, typename T>
void write_value(Writer& writer, const T& value) {
  if constexpr (Number<T>) {
    writer.write_number(static_cast<std::uint64_t>(value));
  } else if constexpr (Time<T> || ByteArray<T>) {
    writer.bytes.append(reinterpret_cast<const char*>(&value), sizeof(T));
  } else if constexpr (std::same_as<T, std::string>) {
    writer.write_number(value.size());
    writer.bytes += value;
  } else if constexpr (kIsInstance<T, std::shared_ptr>) {
    writer.write_pointer(value);
  } else if constexpr (kIsInstance<T, std::optional>) {
    writer.write_number(value ? 1 : 0);
    if (value) write_value(writer, *value);
  } else if constexpr (kIsInstance<T, std::variant>) {
    writer.write_number(value.index());
    std::visit([&](const auto& alternative) { write_value(writer, alternative); }, value);
  } else if constexpr (std::ranges::range<T>) {
    writer.write_number(value.size());
    for (const auto& element : value) write_value(writer, element);
  } else {
    std::apply([&](const auto&... field) { (write_value(writer, field), ...); }, tie_fields(value));
  }
}

template <typename Reader, typename T>
void read_value(Reader& reader, T& value) {
  if constexpr (Number<T>) {
    value = static_cast<T>(reader.read_number());
  } else if constexpr (Time<T> || ByteArray<T>) {
    reader.read_bytes(sizeof(T)).copy(reinterpret_cast<char*>(&value), sizeof(T));
  } else if constexpr (std::same_as<T, std::string>) {
    value = reader.read_bytes(reader.read_number());
  } else if constexpr (kIsInstance<T, std::shared_ptr>) {
    reader.read_pointer(value);
  } else if constexpr (kIsInstance<T, std::optional>) {
    reader.read_number() == 0 ? value.reset()
                              : read_value(reader, value.emplace(typename T::value_type{}));
  } else if constexpr (kIsInstance<T, std::variant>) {
    value = make_alternative(value, reader.read_number());
    std::visit([&](auto& alternative) { read_value(reader, alternative); }, value);
  } else if constexpr (std::ranges::range<T>) {
    value.clear();
    for (std::uint64_t count = reader.read_number(); count > 0; --count) {
      typename Element<T>::type element{};
      read_value(reader, element);
      value.insert(value.end(), std::move(element));
    }
  } else {
    std::apply([&](auto&... field) { (read_value(reader, field), ...); }, tie_fields(value));
  }
}

}  // namespace state_codec

template <typename T>
void write_state(auto& writer, const T& value) {
  std::ignore = state_codec::kIsRegistered<T>;
  state_codec::write_value(writer, value);
}

template <typename T>
T read_state(auto reader) {
  T value{};
  state_codec::read_value(reader, value);
  BLOBPOOL_ASSERT(reader.bytes.empty());
  return value;
}

std::string encode_state(const auto& value) {
  StateWriter writer;
  write_state(writer, value);
  return std::move(writer.bytes);
}

template <typename T>
T decode_state(std::string_view bytes) {
  return read_state<T>(StateReader{bytes});
}

}  // namespace blobpool
