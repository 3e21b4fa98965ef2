#include "gateway/write_order.h"

#include <gtest/gtest.h>

namespace blobpool::gateway {
namespace {

void apply_write(WriteOrder& order, const std::string& key) {
  ASSERT_TRUE(WriteOrder::Arrival(order).take_ticket({"bucket", key}).value().try_apply());
}

TEST(WriteOrderTest, StalledRequestIsSupersededOnlyForKeysOfLaterWrites) {
  WriteOrder order;
  const WriteOrder::Arrival stalled(order);
  apply_write(order, "written");
  EXPECT_FALSE(stalled.take_ticket({"bucket", "written"}).value().try_apply());
  EXPECT_TRUE(stalled.take_ticket({"bucket", "other"}).value().try_apply());
}

TEST(WriteOrderTest, StalledRequestFailsInsteadOfRetainingEveryKey) {
  WriteOrder order;
  const WriteOrder::Arrival stalled(order);
  apply_write(order, "first");
  const WriteOrder::Arrival later(order);
  for (std::size_t index = 0; index < WriteOrder::kMaxRetainedKeyCount; ++index) {
    apply_write(order, std::to_string(index));
  }
  EXPECT_TRUE(has_error(stalled.take_ticket({"bucket", "first"}), ErrorCode::overloaded));
  EXPECT_FALSE(later.take_ticket({"bucket", "0"}).value().try_apply());
}

}  // namespace
}  // namespace blobpool::gateway
