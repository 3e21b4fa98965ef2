#include "sql_endpoint/host_restrictions.h"

#include <gtest/gtest.h>

namespace blobpool::sql_endpoint {
namespace {

TEST(HostRestrictionsTest, MatchesAddressesAndPrefixes) {
  for (const char* network : {"::/0", "10.1.2.3", "10.0.0.0/8", "10.1.2.200/24"})
    EXPECT_TRUE(is_in_network("10.1.2.3", network)) << network;
  for (const char* network :
       {"10.1.2.4", "11.0.0.0/8", "fd00::/8", "10.0.0.0/255.0.255.0", "", "x/0"})
    EXPECT_FALSE(is_in_network("10.1.2.3", network)) << network;
  EXPECT_TRUE(is_in_network("fd00::5", "fd00::/64"));
  EXPECT_FALSE(is_in_network("fd01::5", "fd00::/64"));
  EXPECT_FALSE(is_in_network("fd00::5", "10.0.0.0/8"));
  EXPECT_FALSE(is_in_network("", "::/0"));
}

}  // namespace
}  // namespace blobpool::sql_endpoint
