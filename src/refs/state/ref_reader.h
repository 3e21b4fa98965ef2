#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/errors.h"
#include "refs/runs/node_reader.h"
#include "refs/state/layered_refs.h"

namespace blobpool {

struct RecordSum;

/// The options of the node reads that a client waits for.
RequestOptions make_lookup_options(const Runtime& runtime);
/// A pack is deleted only after a newer checkpoint has replaced it, so its absence is transient.
Error make_node_error_transient(Error error);

/// The lookups that a task makes before it lets others run. They take about 10 ms.
inline constexpr std::size_t kLookupsPerStep = 256;

/// Looks refs up synchronously. As for a NodeReader, the results count only if it is complete.
class RefReader {
 public:
  /// `refs` may change between attempts.
  explicit RefReader(const LayeredRefs& refs) : refs_(refs), nodes_(refs.get_cache()) {}

  [[nodiscard]] const LayeredRefs& get_layered_refs() const { return refs_; }

  /// Oldest first. Empty if the name is absent.
  RefList get_refs(std::string_view table, std::string_view part);
  /// Returns the ref with the name and version of `named`.
  std::optional<Ref> find_version(const NamedRef& named);
  /// Both block the thread for a time that grows with the result. A RecordScanner does not.
  std::vector<NamedRef> list_refs(const std::string& table);
  std::vector<std::string> list_differing_parts(std::string_view table,
                                                std::string_view other_table);
  /// Both check that the nodes are in memory, without decoding a leaf.
  void require_name(std::string_view table, std::string_view part) {
    find_leaves(refs_.get_table(table), part);
  }
  void require_table(std::string_view table);

  /// Decodes the leaves of many names in steps, between which other tasks run, and keeps the
  /// results for get_refs(). Does nothing for up to kLookupsPerStep names.
  Task<Status> preload_names(std::vector<RefName> names);
  /// Likewise compares two large tables on worker threads. list_differing_parts() then compares
  /// only what has changed since, and may include parts that no longer differ. Returns the number
  /// of parts that it has found.
  Task<Result<std::size_t>> preload_difference(std::string table, std::string other_table);
  [[nodiscard]] bool has_difference(const std::string& table,
                                    const std::string& other_table) const {
    return differences_.contains({table, other_table});
  }

  [[nodiscard]] bool is_complete() const { return nodes_.is_complete(); }
  Task<Status> load_missing_nodes(RequestOptions options);

 private:
  struct PreloadedTable {
    /// The records count only while the table has these.
    std::vector<RefRun> runs;
    absl::flat_hash_map<std::string, std::vector<RefRecord>> records_by_part;
  };

  struct PreloadedDifference {
    LayeredTable table;
    LayeredTable other_table;
    std::vector<std::string> parts;
  };

  std::vector<RefRecord> read_run_records(std::string_view table, const StoredTable& stored,
                                          std::string_view part);
  std::vector<Bytes> find_leaves(const StoredTable& table, std::string_view part);
  std::vector<RefRecord> read_sum(const RecordSum& sum);
  std::vector<RefRecord> take_records(Result<std::vector<RefRecord>> records);

  const LayeredRefs& refs_;
  NodeReader nodes_;
  absl::flat_hash_map<std::string, PreloadedTable> preloaded_tables_;
  std::map<std::pair<std::string, std::string>, PreloadedDifference> differences_;
};

/// Prepares a reader for many lookups, without blocking the thread.
using RefPreloader = std::function<Task<Status>(RefReader&)>;

/// Calls `read` with a RefReader until no node is missing, and returns its last Result. There is no
/// suspension between that call and the return.
template <typename Read>
auto read_with_nodes(const LayeredRefs& refs, RequestOptions options, Read read,
                     RefPreloader preload = {}) -> Task<std::invoke_result_t<Read, RefReader&>> {
  RefReader reader(refs);
  if (preload) CO_RETURN_IF_ERROR(co_await preload(reader));
  while (true) {
    auto result = read(reader);
    if (reader.is_complete()) co_return result;
    CO_RETURN_IF_ERROR(co_await reader.load_missing_nodes(options));
  }
}

}  // namespace blobpool
