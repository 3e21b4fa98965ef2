#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <string_view>

#include "format/log.h"

namespace blobpool {

/// The refs of one name. There are several only if different
/// origins have used the name.
using RefList = absl::InlinedVector<Ref, 1>;

/// All refs of a name before and after a change.
struct NameChange {
  RefList previous_refs;
  RefList refs;
  bool has_retained_ref = false;
};

/// True if not all of `refs` have the same content.
bool is_divergent(const RefList& refs);
/// The ref that represents a name. Its content does not depend on the order of `refs`, which must
/// not be empty.
const Ref& get_visible_ref(const RefList& refs);

/// A part's name and its refs, packed into one allocation: 160 bytes, where a std::string and a
/// RefList in a map take 270 or more (journal/ref-memory.md).
class PartEntry {
 public:
  /// Orders entries by name, and compares them with names.
  struct NameOrder {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)

    bool operator()(const auto& left, const auto& right) const {
      return to_name(left) < to_name(right);
    }
    static std::string_view to_name(const PartEntry& entry) { return entry.get_name(); }
    static std::string_view to_name(std::string_view name) { return name; }
  };

  PartEntry(std::string_view name, const RefList& refs);
  PartEntry(const PartEntry& other) : PartEntry(other.get_name(), other.get_refs()) {}
  PartEntry(PartEntry&&) noexcept = default;
  PartEntry& operator=(const PartEntry&) = delete;
  PartEntry& operator=(PartEntry&&) noexcept = default;
  ~PartEntry() = default;

  [[nodiscard]] std::string_view get_name() const;
  [[nodiscard]] RefList get_refs() const;

 private:
  std::unique_ptr<char[]> data_;  // NOLINT(modernize-avoid-c-arrays)
};

/// No entry is empty.
using PartSet = absl::btree_set<PartEntry, PartEntry::NameOrder>;

/// Empty if the part is absent.
RefList get_part_refs(const PartSet& parts, std::string_view part);
/// Keeps the refs of a part in the order of their versions.
NameChange add_part_ref(PartSet& parts, std::string_view part, const Ref& ref);
/// Returns nullopt if the part has no ref with the version and manifest of `ref`.
std::optional<NameChange> remove_part_ref(PartSet& parts, std::string_view part, const Ref& ref);

}  // namespace blobpool
