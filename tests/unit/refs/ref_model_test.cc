#include <gtest/gtest.h>

#include <map>

#include "base/hashing.h"
#include "base/random.h"
#include "refs/commit/transaction_builder.h"
#include "refs/log/ref_changes.h"
#include "refs/state/namespace_state.h"

// Compares the ref modules with a map from names to contents, under random operations.

namespace blobpool {
namespace {

constexpr NamespaceId kOrigin{1};

/// Maps a name to its content, which is also its size.
using Model = std::map<RefName, std::uint64_t>;

Ref make_ref(std::uint64_t content) {
  return {.content_hash = compute_hash(std::to_string(content)), .byte_count = content};
}

Model to_model(const RefTable& refs) {
  Model model;
  for (const auto& [table_name, table] : refs.get_tables()) {
    std::uint64_t byte_count = 0;
    for (const PartEntry& entry : table.parts) {
      const std::uint64_t content = entry.get_refs().front().byte_count;
      model[{table_name, std::string(entry.get_name())}] = content;
      byte_count += content;
    }
    EXPECT_FALSE(table.parts.empty()) << table_name;
    EXPECT_EQ(table.byte_count, byte_count) << table_name;
  }
  return model;
}

std::vector<NamedRef> take_all_refs(RefTable& refs) {
  std::vector<NamedRef> list;
  while (!refs.get_tables().empty()) refs.take_first_refs(list);
  return list;
}

class RefModelTest : public ::testing::TestWithParam<int> {
 protected:
  void add_random_operation(TransactionBuilder& builder) {
    const RefName name{fmt::format("t{}", random_.generate_below(3)),
                       fmt::format("p{}", random_.generate_below(12))};
    const std::uint64_t content = 1 + random_.generate_below(3);
    const std::uint64_t kind = random_.generate_below(3);
    if (kind == 0) {
      builder.drop_part(name);
      model_.erase(name);
    } else if (kind == 1) {
      builder.overwrite_ref(name, make_ref(content));
      model_[name] = content;
    } else {
      const Result<bool> is_created = builder.insert_ref(name, make_ref(content));
      const auto [entry, is_new] = model_.try_emplace(name, content);
      EXPECT_EQ(has_error(is_created, ErrorCode::conflict), entry->second != content);
      EXPECT_EQ(is_created.value_or(false), is_new);
    }
  }

  /// Builds transactions that see each other only through the overlay, and then applies them.
  std::vector<Transaction> commit_random_batch() {
    RefOverlay overlay;
    std::vector<Transaction> transactions(1 + random_.generate_below(4));
    for (Transaction& transaction : transactions) {
      TransactionBuilder builder(state_.refs, overlay, {kOrigin, ++state_.sequence}, 0, {});
      for (auto count = random_.generate_below(5); count > 0; --count) {
        add_random_operation(builder);
      }
      transaction = builder.make_transaction();
      for (const auto& [name, refs] : builder.get_accessed_names()) overlay[name] = refs;
    }
    for (const Transaction& transaction : transactions) state_.apply_transaction(transaction);
    return transactions;
  }

  SeededRandomGenerator random_{static_cast<std::uint64_t>(GetParam())};
  NamespaceState state_;
  Model model_;
};

TEST_P(RefModelTest, StateEqualsModelAfterEveryBatch) {
  for (int index = 0; index < 300; ++index) {
    commit_random_batch();
    ASSERT_EQ(to_model(state_.refs), model_) << "batch_index=" << index;
  }
}

TEST_P(RefModelTest, CheckpointMergedWithLaterLogEqualsState) {
  NamespaceState checkpoint;
  RefChanges changes;
  for (int index = 0; index < 20; ++index) {
    for (const Transaction& entry : commit_random_batch()) checkpoint.apply_transaction(entry);
  }
  for (int index = 0; index < 6; ++index) {
    for (const Transaction& entry : commit_random_batch()) changes.add_transaction(entry);
  }

  std::vector<NamedRef> merged;
  for (const auto shard : take_all_refs(checkpoint.refs) | std::views::chunk(4)) {
    merged.append_range(changes.merge_with_shard(std::ranges::to<std::vector>(shard)));
  }
  while (changes.has_puts()) merged.append_range(changes.take_puts());
  EXPECT_EQ(merged, take_all_refs(state_.refs));
  EXPECT_EQ(merged.size(), model_.size());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RefModelTest, ::testing::Range(1, 9));

}  // namespace
}  // namespace blobpool
