#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>

#include "base/hashing.h"
#include "base/random.h"
#include "refs/commit/transaction_builder.h"
#include "refs/runs/record_scanner.h"
#include "refs/runs/table_compaction.h"
#include "refs_fixture.h"

// Compares TransactionBuilder, LayeredRefs and the runs with a map from names to their refs, under
// random operations of two origins, and with a cache that holds no pack.

namespace blobpool {
namespace {

/// Maps a name and an origin to the content, which is also its size.
using Model = std::map<RefName, std::map<NamespaceId, std::uint64_t>>;

class RefModelTest : public ::testing::TestWithParam<int> {
 protected:
  static void add_random_operation(RandomGenerator& random, TransactionBuilder& builder,
                                   Model& model) {
    const RefName name = make_random_name(random);
    const NamespaceId origin = builder.get_version().origin;
    const std::uint64_t content = 1 + random.generate_below(3);
    const std::uint64_t kind = random.generate_below(3);
    if (kind == 0) {
      builder.drop_part(name);
      model.erase(name);
    } else if (kind == 1) {
      builder.overwrite_ref(name, make_ref(content));
      model[name] = {{origin, content}};
    } else {
      const bool is_conflict = model.contains(name) && model[name].begin()->second != content;
      if (builder.insert_ref(name, make_ref(content)).has_value() || !is_conflict) {
        model[name][origin] = content;
      }
    }
  }

  /// Builds transactions that see each other only through the overlay, and then applies them.
  std::vector<Transaction> commit_random_batch() {
    const std::uint64_t seed = random_.generate_bits();
    Model model;
    const auto build_batch = [&](RefReader& reader) -> Result<std::vector<Transaction>> {
      SeededRandomGenerator random(seed);
      RefOverlay overlay;
      model = model_;
      std::vector<Transaction> transactions(1 + random.generate_below(4));
      for (Transaction& transaction : transactions) {
        TransactionBuilder builder(reader, overlay,
                                   {NamespaceId{1 + random.generate_below(2)}, ++sequence_}, 0, {});
        for (auto count = random.generate_below(5); count > 0; --count) {
          add_random_operation(random, builder, model);
        }
        transaction = builder.make_transaction();
        for (const auto& [name, refs] : builder.get_accessed_names()) overlay[name] = refs;
      }
      return transactions;
    };
    auto transactions = fixture_.time.run(read_with_nodes(refs_, {}, build_batch)).value();
    for (const Transaction& transaction : transactions) refs_.apply_transaction(transaction);
    model_ = model;
    return transactions;
  }

  TableDirectory compact_refs(LayeredRefs& refs, StoredTables source_tables = {}) {
    const TableDirectory written =
        fixture_.time
            .run(compact_tables(refs, {.generation = 1,
                                       .limits = make_small_log_limits(64),
                                       .merges_runs = true,
                                       .source_tables = std::move(source_tables)}))
            .value();
    TableDirectory directory = decode_directory(encode_directory(written)).value();
    refs = LayeredRefs(cache_);
    refs.add_tables(directory);
    return directory;
  }

  void expect_refs(const LayeredRefs& refs, const Model& expected) {
    Model actual;
    ASSERT_TRUE(
        fixture_.time.run(scan_tables(refs, {}, [&](std::vector<NamedRef> page) -> Task<Status> {
          for (const NamedRef& named : page) {
            EXPECT_TRUE(actual[named.get_name()]
                            .emplace(named.ref.version.origin, named.ref.byte_count)
                            .second);
          }
          co_return Status();
        })));
    ASSERT_EQ(actual, expected);
    std::map<std::string, std::array<std::uint64_t, 3>> counts;
    for (const auto& [name, contents] : expected) {
      auto& [part_count, ref_count, byte_count] = counts[name.first];
      ++part_count;
      ref_count += contents.size();
      byte_count += contents.begin()->second;
    }
    ASSERT_EQ(refs.get_tables().size(), counts.size());
    for (const auto& [name, table] : refs.get_tables()) {
      EXPECT_EQ((std::array{table.part_count, table.ref_count, table.byte_count}), counts[name]);
    }
  }

  RefsFixture fixture_;
  SeededRandomGenerator random_{static_cast<std::uint64_t>(GetParam())};
  std::shared_ptr<NodeCache> cache_ = std::make_shared<NodeCache>(*fixture_.pool, 0);
  LayeredRefs refs_{cache_};
  Sequence sequence_ = 0;
  Model model_;
};

TEST_P(RefModelTest, RefsEqualModelAcrossCompactions) {
  for (int index = 0; index < 200 && !HasFailure(); ++index) {
    commit_random_batch();
    expect_refs(refs_, model_);
    if (random_.generate_below(3) > 0) continue;
    for (const auto& [name, table] : compact_refs(refs_).tables) {
      EXPECT_LE(table.runs.size(), std::bit_width(2 * table.ref_count));
    }
  }
}

TEST_P(RefModelTest, CopyIsUnaffectedByLaterChanges) {
  for (int index = 0; index < 50 && !HasFailure(); ++index) {
    const LayeredRefs view = refs_;
    const Model expected = model_;
    commit_random_batch();
    if (index % 7 == 0) compact_refs(refs_);
    expect_refs(view, expected);
  }
}

TEST_P(RefModelTest, ReplicaBorrowsRunsFromBeforeAndAfterItsOwnState) {
  LayeredRefs replica(cache_);
  TableDirectory source;
  std::deque<std::pair<std::vector<Transaction>, Model>> backlog;
  std::size_t borrowed_count = 0;
  for (int index = 0; index < 200 && !HasFailure(); ++index) {
    auto transactions = commit_random_batch();
    backlog.emplace_back(std::move(transactions), model_);
    if (random_.generate_below(3) == 0) source = compact_refs(refs_);
    for (; backlog.size() > random_.generate_below(4); backlog.pop_front()) {
      for (const Transaction& entry : backlog.front().first) replica.apply_transaction(entry);
      StoredTables offered = source.tables;
      absl::erase_if(offered, [&](const auto& entry) {
        return replica.get_table(entry.first).ref_count == 0;
      });
      for (const auto& [name, table] : compact_refs(replica, offered).tables) {
        if (offered.contains(name) &&
            std::ranges::contains_subrange(table.runs, offered[name].runs)) {
          ++borrowed_count;
        }
      }
      expect_refs(replica, backlog.front().second);
    }
  }
  EXPECT_GT(borrowed_count, 200);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RefModelTest, ::testing::Range(1, 9));

TEST(VisibleRefTest, LowestVersionOfEqualAgeIsVisibleInEitherOrder) {
  const Ref lower{.version = {NamespaceId{1}, 5}};
  const Ref higher{.version = {NamespaceId{2}, 5}};
  EXPECT_EQ(get_visible_ref({lower, higher}), lower);
  EXPECT_EQ(get_visible_ref({higher, lower}), lower);
}

}  // namespace
}  // namespace blobpool
