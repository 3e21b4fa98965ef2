// Lets the programs link until the collector exists. It collects nothing.
#include "gc/collector.h"
namespace blobpool {
#define U                                           \
  {                                                 \
    co_return make_error(ErrorCode::internal, "x"); \
  }
struct S : Collector, ChunkLocator {
  Task<Result<CollectionResult>> collect_garbage(
      CollectionOptions) override U Task<Result<CollectorStatus>> get_collector_status()
      override U Task<Result<CollectorStatus>> get_cached_collector_status()
          override U Task<Status> configure_collector(
              CollectorSettings) override U Task<Result<CheckReport>> check_pool(CheckOptions)
              override U Task<Result<PoolUsage>> measure_usage(
                  ProgressObserver) override U Task<Result<std::vector<MemberInfo>>> list_members()
                  override U Task<Result<DroppedMember>> drop_member(std::string, bool)
                      override U Task<Result<std::string>> inspect_object(std::string) override U
      bool is_leader() const override {
    return false;
  }
  ChunkLocator& get_chunk_locator() override { return *this; }
  Task<> resign(TimePoint) override { co_return; }
  Task<std::vector<std::optional<StoredChunk>>> find_chunks(std::vector<Hash> h,
                                                            TimePoint) override {
    co_return std::vector<std::optional<StoredChunk>>(h.size());
  }
};
std::unique_ptr<Collector> Collector::create(Pool&, CollectorOptions) {
  return std::make_unique<S>();
}
}  // namespace blobpool
