#include "emulator/bucket.h"

#include <gtest/gtest.h>

#include "base/hashing.h"
#include "support/listing_model.h"

namespace blobpool::emulator {
namespace {

class BucketTest : public ::testing::Test {
 protected:
  Bucket bucket{[] { return WallTime(1s); }, {}};
};

TEST_F(BucketTest, AgreesWithModelOnMixedObjectsAndPlaceholders) {
  SeededRandomGenerator random(1);
  std::set<std::string> keys;
  for (int step = 0; step < 2000; ++step) {
    const std::string directory = std::array{"a/", "a0/a/", "0/"}.at(random.generate_below(3));
    const Hash hash = compute_hash(std::to_string(random.generate_below(20)));
    const std::string key =
        step % 5 == 0 ? "a" + testing::generate_name(random, 3) : directory + hash.to_hex();
    switch (random.generate_below(3)) {
      case 0:
        ASSERT_TRUE(bucket.add_placeholders(directory, {{hash, 7}}));
        keys.insert(directory + hash.to_hex());
        break;
      case 1:
        ASSERT_EQ(bucket.put_object(key, {{.size = 7}}, {.if_absent = true}).has_value(),
                  keys.insert(key).second);
        break;
      default:
        ASSERT_EQ(bucket.delete_object(key).value(), keys.erase(key) > 0);
    }
    const s3::ListQuery query = testing::generate_list_query(random);
    ASSERT_EQ(testing::list_actual_names(std::bind_front(&Bucket::list_objects, &bucket), query),
              testing::list_expected_names(keys, query));
    ASSERT_EQ(bucket.get_usage().object_count, keys.size());
    ASSERT_EQ(bucket.get_usage().stored_bytes, 7 * keys.size());
  }
}

TEST_F(BucketTest, RefusesNestedPlaceholderDirectories) {
  ASSERT_TRUE(bucket.add_placeholders("a/b/", {{}}));
  for (const char* directory : {"a/", "a/b/c/", "other"}) {
    EXPECT_TRUE(has_error(bucket.add_placeholders(directory, {{}}), ErrorCode::invalid_argument));
  }
}

}  // namespace
}  // namespace blobpool::emulator
