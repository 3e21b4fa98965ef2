#pragma once

#include <gmock/gmock.h>

#include "base/concurrency.h"
#include "refs/head/head_store.h"
#include "support/member_fixture.h"

namespace blobpool {

using emulator::FaultKind;
using emulator::FaultOperation;
using ::testing::ElementsAre;
using testing::Files;
using ::testing::IsEmpty;
using testing::MemberFixture;

inline Files make_files(const std::string& content) {
  return {{"data.bin", content}, {"meta/count.txt", "1"}};
}

inline std::shared_ptr<const StagedPart> stage_content(MemberFixture& fixture,
                                                       const MemberFixture::Process& process,
                                                       const std::string& content) {
  return fixture.time.run(testing::stage_part(*process.member, make_files(content))).value();
}

inline std::unique_ptr<Pool> open_pool(MemberFixture& fixture) {
  return fixture.time
      .run(Pool::open(fixture.runtime, fixture.store, std::string(MemberFixture::kLocation),
                      kNoDeadline))
      .value();
}

/// Its `head` includes a timely unconfirmed batch.
inline EffectiveHead read_member_head(MemberFixture& fixture, std::string_view name) {
  const std::unique_ptr<Pool> pool = open_pool(fixture);
  const NamespaceId id = pool->get_cached_state()->find_registration(name)->namespace_id;
  EffectiveHead current = fixture.time.run(read_head(*pool, id, {})).value();
  current.head = current.get_presumed_head();
  return current;
}

/// Runs `count` generations of garbage collection on `process`.
inline void collect_garbage(MemberFixture& fixture, const MemberFixture::Process& process,
                            int count) {
  Maintenance* maintenance = fixture.time.run(process.member->get_maintenance()).value();
  for (int index = 0; index < count; ++index) {
    ASSERT_TRUE(fixture.time.run(maintenance->collect_garbage({})));
  }
}

inline Result<DroppedMember> try_member_drop(MemberFixture& fixture,
                                             const MemberFixture::Process& process,
                                             MemberDropOptions options) {
  Maintenance* maintenance = fixture.time.run(process.member->get_maintenance()).value();
  return fixture.time.run(maintenance->drop_members(std::move(options)));
}

/// Returns the options of `member drop NAME --to`.
inline MemberDropOptions make_replacement(MemberFixture& fixture, const std::string& name,
                                          const MemberFixture::Process& new_writer) {
  const auto promote = [&new_writer](std::string old_writer, bool is_dry_run) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await new_writer.member->promote(
        std::move(old_writer), PromotionOptions{.is_dry_run = is_dry_run}));
    co_return Status();
  };
  return {{name}, fixture.get_status(new_writer).name, promote};
}

/// Drops a stopped member through `process`, which with `is_new_writer` takes its tables over, and
/// waits until every member has noticed.
inline void drop_member(MemberFixture& fixture, const MemberFixture::Process& process,
                        const std::string& name, bool is_new_writer = false) {
  fixture.time.run_for(6s);
  const MemberDropOptions options =
      is_new_writer ? make_replacement(fixture, name, process) : MemberDropOptions{{name}};
  const Result<DroppedMember> dropped = try_member_drop(fixture, process, options);
  ASSERT_TRUE(dropped) << dropped.error().message;
  fixture.time.run_for(6s);
}

}  // namespace blobpool
