#pragma once

#include <map>
#include <optional>

#include "base/scratch_file.h"
#include "format/envelope.h"
#include "format/index.h"
#include "gc/job.h"

namespace blobpool::gc {

/// Reads and writes the content-addressed objects under index/, for one job.
class IndexStore {
 public:
  /// Objects go to the bucket under `write_generation`. Without one they go to a temporary file, so
  /// the job changes nothing.
  explicit IndexStore(Job& job, std::optional<Generation> write_generation = std::nullopt)
      : job_(job), write_generation_(write_generation) {}

  [[nodiscard]] Job& get_job() const { return job_; }

  Task<Result<ContentKey>> write_object(Bytes content);
  /// Verifies the content against its key. An error names the key.
  Task<Result<Bytes>> read_object(ContentKey key);

  template <typename Message>
  Task<Result<ContentKey>> write_message(ObjectType type, Message message) {
    co_return co_await write_object(co_await job_.offload(
        [&] { return seal_envelope(type, Message(std::move(message)), Compression::zstd); }));
  }

  template <typename Message>
  Task<Result<Message>> read_message(ObjectType type, ContentKey key) {
    CO_ASSIGN_OR_RETURN(const Bytes content, co_await read_object(key));
    Message message;
    CO_RETURN_IF_ERROR(
        co_await job_.offload([&] { return open_envelope(type, content, message); }));
    co_return message;
  }

  Task<Result<IndexRoot>> read_index_root(const proto::PublishedIndex& index);

  void add_processed_size(std::uint64_t size) { processed_size_ += size; }
  /// Returns the allocator's free memory to the system, if many bytes have been read or sorted.
  Task<> release_memory();

 private:
  Task<Result<ContentKey>> write_scratch_object(Hash hash, Bytes content);

  Job& job_;
  std::optional<Generation> write_generation_;
  std::uint64_t processed_size_ = 0;
  BlockingScratchFile scratch_file_;
  std::uint64_t scratch_size_ = 0;
  std::map<ContentKey, ByteRange> scratch_objects_;
};

}  // namespace blobpool::gc
