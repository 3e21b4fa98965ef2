#include "gc/job.h"

#include "base/buffer_pool.h"

#include "base/hashing.h"
#include "format/proto_conversion.h"
#include "store/verified_read.h"

namespace blobpool::gc {
namespace {

constexpr Duration kRequestTimeout = 20s;
constexpr std::uint64_t kLargeJobReadSize = 8 * kMiB;

}  // namespace

bool is_unreadable_error(const Error& error) {
  return error.code == ErrorCode::corrupt || error.code == ErrorCode::not_found ||
         error.code == ErrorCode::unproven || error.code == ErrorCode::unsupported;
}

RequestOptions make_request_options(Pool& pool, RequestClass request_class) {
  return {request_class, pool.get_runtime().get_time() + kRequestTimeout};
}

Status Job::check_active() const {
  return options_.check_active ? options_.check_active() : Status();
}

Task<> Job::release_memory() {
  if (std::exchange(read_size_, 0) >= kLargeJobReadSize) co_await offload(release_free_memory);
}

void Job::begin_phase(std::string phase, std::uint64_t total_count) {
  progress_ = {std::move(phase), 0, total_count};
  add_progress(0);
}

void Job::add_progress(std::uint64_t done_count) {
  progress_.done_count += done_count;
  if (options_.observe_progress) options_.observe_progress(progress_);
}

Task<Result<ContentKey>> Job::write_object(Bytes content) {
  const Hash hash = co_await offload([&] { return compute_hash(content.get_view()); });
  if (!options_.write_generation) co_return co_await write_scratch_object(hash, content);
  const ContentKey key{*options_.write_generation, hash};
  CO_RETURN_IF_ERROR(co_await send_request([&](RequestOptions options) {
    return pool_.get_store().put_object({make_index_key(key), content, hash}, options);
  }));
  co_return key;
}

Task<Result<ContentKey>> Job::write_scratch_object(Hash hash, Bytes content) {
  if (!scratch_file_) {
    CO_ASSIGN_OR_RETURN(scratch_file_, ScratchFile::create());
  }
  const ByteRange range{scratch_size_, content.size()};
  scratch_size_ = range.get_end();
  CO_RETURN_IF_ERROR(
      co_await offload([&] { return scratch_file_->write_at(range.offset, content); }));
  const ContentKey key{0, hash};
  scratch_objects_[key] = range;
  co_return key;
}

Task<Result<Bytes>> Job::read_object(ContentKey key) {
  if (const auto scratch = scratch_objects_.find(key); scratch != scratch_objects_.end()) {
    read_size_ += scratch->second.length;
    co_return co_await offload(
        [this, range = scratch->second] { return scratch_file_->read_range(range); });
  }
  const std::string object_key = make_index_key(key);
  Result<Bytes> content = co_await send_request([&](RequestOptions options) {
    return get_by_hash(get_runtime(), pool_.get_store(), object_key, key.hash, options);
  });
  if (has_error(content, ErrorCode::not_found)) {
    co_return make_error(ErrorCode::not_found, "key={} is missing", object_key);
  }
  if (content) read_size_ += content->size();
  co_return content;
}

Task<Result<IndexRoot>> Job::read_index_root(const proto::PublishedIndex& index) {
  if (!index.has_root()) co_return IndexRoot();
  CO_ASSIGN_OR_RETURN(const auto message,
                      co_await read_message<proto::IndexRoot>(
                          ObjectType::index_root, blobpool::read_message(index.root())));
  co_return blobpool::read_message(message);
}

Task<Status> Job::list_objects(std::string prefix, std::string start_after, std::string end,
                               std::function<Task<Status>(std::vector<ListedObject>)> visit) {
  ListRequest request{.prefix = std::move(prefix), .start_after = std::move(start_after)};
  while (true) {
    CO_ASSIGN_OR_RETURN(ListReply page, co_await send_request([&](RequestOptions options) {
                          return pool_.get_store().list_objects(request, options);
                        }));
    const std::size_t excess_count = std::erase_if(page.objects, [&](const ListedObject& object) {
      return !end.empty() && object.key >= end;
    });
    CO_RETURN_IF_ERROR(co_await visit(std::move(page.objects)));
    if (excess_count > 0 || page.continuation_token.empty()) co_return Status();
    request.continuation_token = std::move(page.continuation_token);
  }
}

}  // namespace blobpool::gc
