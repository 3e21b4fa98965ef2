#include "clickhouse/agent/lookup_probes.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

namespace blobpool::clickhouse {
namespace {

/// `lock` has the frames of the mutex's own functions.
std::vector<CallStack> make_stacks(const std::string& lock, const std::string& describe_frames) {
  const auto make_stack = [&](const char* query_id, Probe probe, const std::string& frames) {
    return CallStack{query_id, probe, absl::StrSplit(lock + " " + frames, ' ')};
  };
  return {make_stack("", Probe::select, "wait by_name resolve analyze explain"),
          make_stack("", Probe::describe, describe_frames), make_stack("", Probe::exists, "exists"),
          make_stack("first", Probe::none, "wait by_name resolve insert"),
          make_stack("second", Probe::none, "wait by_uuid analyze select")};
}

TEST(LookupProbesTest, LookupsAreToldApartAtAnyDepthOfTheMutex) {
  for (const char* lock : {"futex", "1 2 3 4 5 6 7 8 9 10"}) {
    EXPECT_THAT(find_first_lookups(make_stacks(lock, "wait by_name resolve describe")),
                ::testing::ElementsAre("first"));
  }
}

TEST(LookupProbesTest, ProbeThatIsMissingOrElsewhereClearsNoQuery) {
  for (const char* frames : {"process_list", "wait other"}) {
    EXPECT_THAT(find_first_lookups(make_stacks("futex", frames)), ::testing::IsEmpty());
  }
  for (const Probe probe : {Probe::select, Probe::describe, Probe::exists}) {
    std::vector<CallStack> stacks = make_stacks("futex", "wait by_name resolve describe");
    std::erase_if(stacks, [&](const CallStack& stack) { return stack.probe == probe; });
    EXPECT_THAT(find_first_lookups(stacks), ::testing::IsEmpty());
  }
}

}  // namespace
}  // namespace blobpool::clickhouse
