#include "refs/state/part_entry.h"

#include <algorithm>
#include <cstring>

namespace blobpool {
namespace {

// An entry is a header and the name, and for each ref a record and the attributes.
struct Header {
  std::uint32_t name_size = 0;
  std::uint32_t ref_count = 0;
};

struct RefRecord {
  ManifestId manifest;
  Hash content_hash;
  std::uint64_t byte_count = 0;
  Version version;
  std::uint32_t attributes_size = 0;
  bool is_borrowed = false;
  WallTime modified_at;
};

template <typename Value>
Value load_value(const char* input) {
  Value value;
  std::memcpy(&value, input, sizeof(Value));
  return value;
}

/// Writes `value` and `text`, and returns their end.
char* store_value(char* output, const auto& value, std::string_view text) {
  std::memcpy(output, &value, sizeof(value));
  return std::ranges::copy(text, output + sizeof(value)).out;
}

}  // namespace

bool is_divergent(const RefList& refs) {
  return std::ranges::adjacent_find(refs, std::not_equal_to(), &Ref::content_hash) != refs.end();
}

const Ref& get_visible_ref(const RefList& refs) {
  if (is_divergent(refs)) return *std::ranges::min_element(refs, {}, &Ref::version);
  return *std::ranges::min_element(
      refs, {}, [](const Ref& ref) { return std::tie(ref.modified_at, ref.version); });
}

PartEntry::PartEntry(std::string_view name, const RefList& refs) {
  std::size_t size = sizeof(Header) + name.size();
  for (const Ref& ref : refs) size += sizeof(RefRecord) + ref.attributes.size();
  data_ = std::make_unique_for_overwrite<char[]>(size);  // NOLINT(modernize-avoid-c-arrays)
  const Header header{static_cast<std::uint32_t>(name.size()),
                      static_cast<std::uint32_t>(refs.size())};
  char* output = store_value(data_.get(), header, name);
  for (const Ref& ref : refs) {
    const RefRecord record{ref.manifest,
                           ref.content_hash,
                           ref.byte_count,
                           ref.version,
                           static_cast<std::uint32_t>(ref.attributes.size()),
                           ref.is_borrowed,
                           ref.modified_at};
    output = store_value(output, record, ref.attributes);
  }
}

std::string_view PartEntry::get_name() const {
  return {data_.get() + sizeof(Header), load_value<Header>(data_.get()).name_size};
}

RefList PartEntry::get_refs() const {
  const auto header = load_value<Header>(data_.get());
  const char* input = data_.get() + sizeof(Header) + header.name_size;
  RefList refs;
  while (refs.size() < header.ref_count) {
    const auto record = load_value<RefRecord>(input);
    const std::string_view attributes(input + sizeof(RefRecord), record.attributes_size);
    refs.push_back({record.manifest, record.content_hash, record.byte_count, record.version,
                    std::string(attributes), record.is_borrowed, record.modified_at});
    input += sizeof(RefRecord) + attributes.size();
  }
  return refs;
}

RefList get_part_refs(const PartSet& parts, std::string_view part) {
  const auto entry = parts.find(part);
  return entry == parts.end() ? RefList() : entry->get_refs();
}

NameChange add_part_ref(PartSet& parts, std::string_view part, const Ref& ref) {
  auto entry = parts.lower_bound(part);
  NameChange change;
  if (entry != parts.end() && entry->get_name() == part) {
    change.refs = change.previous_refs = entry->get_refs();
    entry = parts.erase(entry);
  }
  RefList& refs = change.refs;
  refs.insert(std::ranges::upper_bound(refs, ref.version, {}, &Ref::version), ref);
  parts.insert(entry, PartEntry(part, refs));
  return change;
}

std::optional<NameChange> remove_part_ref(PartSet& parts, std::string_view part, const Ref& ref) {
  const auto entry = parts.find(part);
  if (entry == parts.end()) return std::nullopt;
  NameChange change{.previous_refs = entry->get_refs()};
  const RefList& previous = change.previous_refs;
  const auto* const found = std::ranges::find(previous, ref.version, &Ref::version);
  if (found == previous.end() || found->manifest != ref.manifest) return std::nullopt;
  change.refs.assign(previous.begin(), found);
  change.refs.insert(change.refs.end(), std::next(found), previous.end());
  const auto next = parts.erase(entry);
  if (!change.refs.empty()) parts.insert(next, PartEntry(part, change.refs));
  return change;
}

}  // namespace blobpool
