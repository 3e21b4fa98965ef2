#pragma once

#include <vector>

#include "refs/state/ref_table.h"

namespace blobpool {

/// The net effect of the log after a checkpoint.
class RefChanges {
 public:
  void add_transaction(const Transaction& transaction);

  /// Applies the changes to the checkpoint's next shard, and removes the puts that it takes.
  std::vector<NamedRef> merge_with_shard(std::vector<NamedRef> shard);
  /// Removes and returns the next puts that follow the last shard.
  std::vector<NamedRef> take_puts();
  [[nodiscard]] bool has_puts() const { return !puts_.get_tables().empty(); }

 private:
  [[nodiscard]] bool has_changes() const;
  /// Compares the name of the first put with that of `named`. Without a put it is `greater`.
  [[nodiscard]] std::strong_ordering compare_first_put(const NamedRef& named) const;

  RefTable puts_;
  /// Both are of refs in the checkpoint.
  RefTable drops_;
  RefTable relocated_;
};

}  // namespace blobpool
