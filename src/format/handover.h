#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "blobpool/options.h"
#include "format/keys.h"

namespace blobpool {

namespace proto {
class Handover;
class StoredFollowRules;
}  // namespace proto

/// "From here on, `new_writer` writes these tables in place of `old_writer`."
struct Handover {
  /// Above the term of every handover that either member knew.
  std::uint64_t term = 0;
  /// Names, so that a handover also binds a member that is dropped and created again.
  std::string old_writer;
  std::string new_writer;
  /// A shell glob. It also covers tables that are created later.
  std::string table_pattern;
  /// The sorted name checksums of the matching tables that only other members wrote.
  std::vector<std::uint64_t> excluded_tables;
  NamespaceId old_namespace_id{};
  /// Its transaction in the old writer's log. Zero if the old writer had been dropped.
  Sequence sequence = 0;
  /// The transaction of the new writer's log from which on that has the old writer's state of the
  /// tables. Zero until then.
  Sequence accepted_sequence = 0;
  /// Set together with `accepted_sequence`.
  NamespaceId new_namespace_id{};
  /// It makes the handovers of these terms redundant, if they have its members and pattern.
  std::uint64_t first_superseded_term = 0;
  std::uint64_t last_superseded_term = 0;
  /// For a failback: the sorted name checksums of the covered tables that the new writer already
  /// wrote too, and of those that it had created and handed over.
  std::vector<std::uint64_t> shared_tables;
  std::vector<std::uint64_t> returned_tables;

  /// Identifies the handover, and orders it among others.
  [[nodiscard]] auto get_key() const {
    return std::tie(term, old_writer, new_writer, table_pattern);
  }
  [[nodiscard]] bool covers_table(const std::string& table) const;
  [[nodiscard]] bool involves_member(const std::string& member) const {
    return member == old_writer || member == new_writer;
  }
  /// True if `other` moves the same pattern between the same two members, in either direction.
  [[nodiscard]] bool has_same_scope(const Handover& other) const {
    return table_pattern == other.table_pattern && involves_member(other.old_writer) &&
           involves_member(other.new_writer);
  }
  [[nodiscard]] bool supersedes_handover(const Handover& other) const {
    return first_superseded_term <= other.term && other.term <= last_superseded_term &&
           has_same_scope(other);
  }

  friend bool operator==(const Handover&, const Handover&) = default;
};

struct StoredFollowRules {
  std::vector<FollowRule> current;
  /// The configuration of the last start.
  std::vector<FollowRule> configured;

  friend bool operator==(const StoredFollowRules&, const StoredFollowRules&) = default;
};

/// `pattern` is a shell glob. It also matches itself, whatever characters it has.
bool matches_table_pattern(const std::string& pattern, const std::string& table);

void write_message(const Handover& handover, proto::Handover& message);
Handover read_message(const proto::Handover& message);
void write_message(const StoredFollowRules& rules, proto::StoredFollowRules& message);
StoredFollowRules read_message(const proto::StoredFollowRules& message);

}  // namespace blobpool
