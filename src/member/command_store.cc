#include "member/command_store.h"

#include "format/envelope.h"
#include "maintenance/backup/backup_state.h"

namespace blobpool {

Task<Result<std::unique_ptr<Pool>>> CommandStore::open_pool(TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(
      std::unique_ptr<Pool> pool,
      co_await Pool::open(host_.get_runtime(), *this, host_.get_store().get_location(), deadline));
  if (pool->get_format_version() < kFormatVersion) {
    write_access_ = make_error(ErrorCode::access_denied,
                               "the pool has format_version={}, so this program only reads it "
                               "until `blobpool serve` has upgraded it",
                               pool->get_format_version());
  }
  CO_RETURN_IF_ERROR(co_await gc::install_backup_heads(*pool, gc::make_request_options(*pool)));
  co_return pool;
}

Task<Result<GetReply>> CommandStore::get_object(GetRequest request, RequestOptions options) {
  if (request.key == kPoolCatalogKey) CO_RETURN_IF_ERROR(write_access_);
  co_return co_await scheduler_->get_object(std::move(request), options);
}

Task<Result<PutReply>> CommandStore::put_object(PutRequest request, RequestOptions options) {
  CO_RETURN_IF_ERROR(write_access_);
  co_return co_await scheduler_->put_object(std::move(request), options);
}

Task<Result<DeleteReply>> CommandStore::delete_objects(std::vector<std::string> keys,
                                                       RequestOptions options) {
  CO_RETURN_IF_ERROR(write_access_);
  co_return co_await scheduler_->delete_objects(std::move(keys), options);
}

}  // namespace blobpool
