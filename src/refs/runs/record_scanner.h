#pragma once

#include <functional>

#include "refs/runs/record_sum.h"

// Reads sums in bounded memory, and decodes them on worker threads. A pack that is gone gives
// `not_found`.

namespace blobpool {

class RecordScanner {
 public:
  /// About 1 MB of memory, and 1 ms on the runtime's thread, for each term.
  static constexpr std::size_t kPageRecordCount = 4096;

  RecordScanner(std::shared_ptr<NodeCache> cache, RecordSum sum, std::string first_part = {})
      : cache_(std::move(cache)), sum_(std::move(sum)), next_part_(std::move(first_part)) {}

  [[nodiscard]] bool has_next_page() const { return next_part_.has_value(); }
  /// A page may be empty. All records of a part are in one page.
  Task<Result<std::vector<RefRecord>>> read_page(RequestOptions options,
                                                 std::size_t record_count = kPageRecordCount);
  /// Moves past the smallest page, after an error. Without an index, that is the rest of the sum.
  void skip_page();

 private:
  std::shared_ptr<NodeCache> cache_;
  RecordSum sum_;
  std::optional<std::string> next_part_;
};

/// Calls `visit` with a scanner of each sum in turn, and loads the packs of the next sums in
/// parallel.
Task<Status> visit_sums(std::shared_ptr<NodeCache> cache, std::vector<RecordSum> sums,
                        RequestOptions options,
                        std::function<Task<Status>(std::size_t index, RecordScanner&)> visit);

using RefVisitor = std::function<Task<Status>(std::vector<NamedRef> refs)>;

/// Visits the refs that `refs` has at the time of the call, sorted by table and part.
Task<Status> scan_tables(LayeredRefs refs, RequestOptions options, RefVisitor visit);

/// Visits the refs of the tables that `transaction` attaches or detaches, as puts or drops.
Task<Status> expand_table_change(Pool& pool, const Transaction& transaction, RequestOptions options,
                                 std::function<Task<Status>(Transaction page)> visit);

}  // namespace blobpool
