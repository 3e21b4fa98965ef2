#include "store/store_probe.h"

#include <gmock/gmock.h>

#include "support/store_fixture.h"

namespace blobpool {
namespace {

using ::testing::HasSubstr;

/// Passes PUTs to a sound store after `modify` has changed them.
class ModifyingStore final : public ObjectStore {
 public:
  ModifyingStore(ObjectStore& store, std::function<void(PutRequest&)> modify)
      : store_(store), modify_(std::move(modify)) {}

  Task<Result<PutReply>> put_object(PutRequest request, RequestOptions options) override {
    modify_(request);
    return store_.put_object(std::move(request), options);
  }
  Task<Result<GetReply>> get_object(GetRequest request, RequestOptions options) override {
    return store_.get_object(std::move(request), options);
  }
  Task<Result<ListReply>> list_objects(ListRequest request, RequestOptions options) override {
    return store_.list_objects(std::move(request), options);
  }
  Task<Result<DeleteReply>> delete_objects(std::vector<std::string> keys,
                                           RequestOptions options) override {
    return store_.delete_objects(std::move(keys), options);
  }

 private:
  ObjectStore& store_;
  std::function<void(PutRequest&)> modify_;
};

Status run_probe(std::function<void(PutRequest&)> modify,
                 std::optional<emulator::FaultRule> fault = {}) {
  testing::StoreFixture fixture(1);
  ModifyingStore store(fixture.store, std::move(modify));
  EXPECT_TRUE(fixture.time.run(store.put_object({.key = "key", .body = Bytes("body")}, {})));
  const GetReply existing = fixture.time.run(store.get_object({.key = "key"}, {})).value();
  if (fault) fixture.bucket.add_fault(*fault);
  const Status status =
      fixture.time.run(probe_conditions(fixture.runtime, store, "key", existing, {}));
  EXPECT_EQ(fixture.time.run(store.get_object({.key = "key"}, {})).value().body, existing.body);
  return status;
}

TEST(StoreProbeTest, AcceptsASoundStoreDespiteConflicts) {
  emulator::FaultRule conflict{.kind = emulator::FaultKind::error};
  conflict.status = 409;
  conflict.max_count = 3;
  EXPECT_TRUE(run_probe([](PutRequest& /*request*/) {}, conflict));
}

TEST(StoreProbeTest, NamesTheIgnoredCondition) {
  EXPECT_THAT(run_probe([](PutRequest& request) { request.if_absent = false; }).error().message,
              HasSubstr("ignores If-None-Match"));
  EXPECT_THAT(run_probe([](PutRequest& request) { request.if_match.reset(); }).error().message,
              HasSubstr("ignores If-Match"));
}

}  // namespace
}  // namespace blobpool
