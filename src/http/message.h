#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "blobpool/bytes.h"

namespace blobpool::http {

/// Header fields in wire order. Names compare case-insensitively.
class Headers {
 public:
  using Field = std::pair<std::string, std::string>;

  Headers() = default;
  Headers(std::initializer_list<Field> fields) : fields_(fields) {}

  [[nodiscard]] std::optional<std::string_view> find(std::string_view name) const;
  void add(std::string name, std::string value);
  /// Replaces every field of that name.
  void set(std::string name, std::string value);
  [[nodiscard]] const std::vector<Field>& get_fields() const { return fields_; }

 private:
  std::vector<Field> fields_;
};

/// The body of an outgoing message: `bytes`, followed by `stream` if there is one.
struct Body {
  ByteChain bytes;
  /// If it fails, or ends before `length`, the connection is broken, never ended cleanly.
  std::shared_ptr<ByteSource> stream;
  /// The Content-Length of a body with a stream (chunked encoding if absent), or of a HEAD reply.
  std::optional<std::uint64_t> length;
};

}  // namespace blobpool::http
