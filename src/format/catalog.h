#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "blobpool/bytes.h"
#include "blobpool/catalog.h"
#include "blobpool/result.h"
#include "format/keys.h"

namespace blobpool {

namespace proto {
class Catalog;
}  // namespace proto

/// What a member was to a table before `successor` replaced it. A failback depends on that.
enum class FormerRole : std::uint8_t {
  writer,
  /// The successor was already a writer too, and remains one after a failback.
  shared_writer,
  /// The successor created the table under a name that this member had handed over.
  none,
};

/// A member that must not write the table. Its successor is the writer of the refs that it put.
struct FormerWriter {
  /// One of the table's writers.
  std::string successor;
  FormerRole role = FormerRole::writer;

  friend bool operator==(const FormerWriter&, const FormerWriter&) = default;
};

/// A writer must not write the table until it has the final state of each of `old_writers`.
struct PendingMove {
  /// The entry's epoch when the move was recorded.
  std::uint64_t epoch = 0;
  std::set<std::string> old_writers;

  friend bool operator==(const PendingMove&, const PendingMove&) = default;
};

/// Member `followed`, and whoever follows it for the table, follow `source` for the table too.
struct FollowLink {
  std::string followed;
  std::string source;

  friend auto operator<=>(const FollowLink&, const FollowLink&) = default;
};

/// A former writer is identified by name, so it stays one if it is dropped and created again.
struct TableEntry {
  /// The revision of the catalog that last changed the entry.
  std::uint64_t epoch = 0;
  TableKind kind = TableKind::shared;
  /// Empty only in a namespace's copy of an entry that the catalog has removed.
  std::set<std::string> writers;
  /// Has no key in common with `writers`.
  std::map<std::string, FormerWriter> former_writers;
  /// By new writer, which is one of `writers`.
  std::map<std::string, PendingMove> moves;
  /// Only grows. A move extends each link whose source is its old writer.
  std::set<FollowLink> links;
  /// A link may be newer than a ref in its source's log, so followers must compare whole states.
  bool has_late_links = false;
  /// See CatalogTable::is_ambiguous.
  bool is_ambiguous = false;

  friend bool operator==(const TableEntry&, const TableEntry&) = default;
};

/// `new_writer` creates the tables that match `table_pattern` in place of `old_writer`. It has no
/// effect on a name that has an entry.
struct Succession {
  /// The revision of the catalog that last recorded it.
  std::uint64_t epoch = 0;
  std::string old_writer;
  std::string new_writer;
  std::string table_pattern;
  /// `old_writer` may still create such tables, as after a failback.
  bool is_shared = false;
  /// `old_writer` had handed these over. A matching name passes only if it had regained that name.
  std::set<std::string> withheld_patterns;

  friend bool operator==(const Succession&, const Succession&) = default;
};

/// pool/catalog, which changes only by compare-and-swap. Logs and summaries hold partial copies,
/// whose revisions are zero. Hidden and private tables have no entry.
struct Catalog {
  /// At least every epoch that any log has copied. Each change increments it.
  std::uint64_t revision = 0;
  /// The newest revision that has recorded a move or a succession.
  std::uint64_t move_revision = 0;
  std::map<std::string, TableEntry, std::less<>> tables;
  /// In the order of their epochs. No two have the same members and pattern.
  std::vector<Succession> successions;
  /// The namespace that each writer's name stands for. Not in copies: see bind_namespace().
  std::map<std::string, NamespaceId> namespace_ids;

  [[nodiscard]] bool is_empty() const { return tables.empty() && successions.empty(); }
  /// Returns nullptr if there is none, or if it has no writer.
  [[nodiscard]] const TableEntry* find_entry(std::string_view table) const;
  /// Returns the member that creates `table` in place of `member`, or nullptr if `member` may.
  [[nodiscard]] const std::string* find_creator(const std::string& table,
                                                const std::string& member) const;
  /// Returns the member that writes `table`, or would create it, in place of `member`, or nullptr.
  [[nodiscard]] const std::string* find_successor(const std::string& table,
                                                  const std::string& member) const;
  /// Returns the writer of the refs that member `origin` has put into `table`.
  [[nodiscard]] std::string get_ref_writer(std::string_view table, const std::string& origin) const;
  /// Replaces an earlier succession with the same members and pattern. Ignored after a later one.
  void add_succession(const Succession& succession);

  friend bool operator==(const Catalog&, const Catalog&) = default;
};

/// False for hidden and private tables.
bool is_cataloged_table(std::string_view table);

void write_message(const Catalog& catalog, proto::Catalog& message);
Catalog read_message(const proto::Catalog& message);

/// `write_id` is random, so that no two writes of the object have the same ETag.
Bytes encode_catalog(const Catalog& catalog, std::uint64_t write_id);
Result<Catalog> decode_catalog(const Bytes& object);

}  // namespace blobpool
