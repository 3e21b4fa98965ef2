#include "server/readiness.h"

#include "server/monitoring/health.h"

namespace blobpool::server {

Task<Status> Readiness::check_serving() const {
  if (const MemberState state = (co_await member.get_status()).state; state != MemberState::live)
    co_return make_error(ErrorCode::not_mounted, "state={}", get_member_state_name(state));
  if (mount != nullptr && !co_await mount->is_mounted())
    co_return make_error(ErrorCode::not_mounted, "the directory of --mount is not mounted");
  co_return Status();
}

Task<Status> Readiness::check_readable(clickhouse::ReadCheck check) const {
  const MemberStatus status = co_await member.get_status();
  for (const FollowStatistics& source : status.statistics.replication.sources) {
    if (to_seconds(source.lag) > kMaxHealthyLagSeconds)
      co_return make_error(ErrorCode::not_mounted, "the member is behind one of its sources");
  }
  if (agent == nullptr) co_return Status();
  co_return co_await agent->check_readable(std::move(check));
}

Task<Status> Readiness::wait_until_consistent(Duration timeout) const {
  CO_RETURN_IF_ERROR(co_await member.synchronize_with_writers(timeout));
  if (agent == nullptr) co_return Status();
  co_return co_await agent->wait_until_current(timeout);
}

Task<Status> Readiness::check_loaded(std::string table) const {
  if (agent == nullptr) co_return Status();
  CO_ASSIGN_OR_RETURN(const std::string uuid, co_await agent->find_writable_uuid(table));
  const fuse::MountStatus status = co_await mount->get_status();
  if (std::ranges::contains(status.file_system.unloaded_tables, uuid,
                            &filesystem::UnloadedTable::id))
    co_return make_error(ErrorCode::not_mounted, "ClickHouse has not loaded the table");
  co_return Status();
}

}  // namespace blobpool::server
