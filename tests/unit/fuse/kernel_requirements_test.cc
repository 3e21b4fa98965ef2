#include "fuse/kernel_requirements.h"

#include <gmock/gmock.h>

#include <fstream>

namespace blobpool::fuse {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

TEST(KernelRequirementsTest, OldProtocolIsReported) {
  EXPECT_THAT(list_kernel_problems(34, "absent"), ElementsAre(HasSubstr("protocol=7.34")));
  EXPECT_THAT(list_kernel_problems(35, "absent"), IsEmpty());
}

TEST(KernelRequirementsTest, RequestTimeoutIsReported) {
  const auto directory = std::filesystem::path(::testing::TempDir()) / "fuse_sysctl";
  std::filesystem::create_directories(directory);
  std::ofstream(directory / "default_request_timeout") << "0\n";
  std::ofstream(directory / "max_request_timeout") << "30\n";
  EXPECT_THAT(list_kernel_problems(35, directory),
              ElementsAre(HasSubstr("fs.fuse.max_request_timeout=30")));
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace blobpool::fuse
