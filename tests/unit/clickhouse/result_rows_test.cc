#include "clickhouse/sql/result_rows.h"

#include <gtest/gtest.h>

namespace blobpool::clickhouse {
namespace {

using namespace std::string_literals;

TEST(ResultRowsTest, DecodesEachFieldType) {
  const auto rows =
      parse_rows<std::string, HexField, int, bool, double>("a\\tb\\01\\\\n\t6869\t-7\t1\t0.5\n");
  ASSERT_EQ(rows.value().size(), 1U);
  const auto& [text, hex, number, flag, fraction] = rows->front();
  EXPECT_EQ(text, "a\tb\0"s + "1\\n");
  EXPECT_EQ(hex.value, "hi");
  EXPECT_EQ(number, -7);
  EXPECT_TRUE(flag);
  EXPECT_EQ(fraction, 0.5);
}

TEST(ResultRowsTest, RejectsAMissingAnExtraAndAnInvalidField) {
  for (const char* output : {"1\t2\n3", "1\t2\t3", "1\tx"})
    EXPECT_FALSE((parse_rows<int, int>(output))) << output;
}

}  // namespace
}  // namespace blobpool::clickhouse
