// The checks by which a load balancer selects a member.

#include "blobpool/names.h"
#include "clickhouse/agent/agent_thread.h"
#include "server/monitoring/health.h"
#include "server/routes/clickhouse_routes.h"

namespace blobpool::server {
namespace {

/// Returns nullopt without the parameter `read`, which is a flag or a table pattern.
Result<std::optional<clickhouse::ReadCheck>> parse_read_check(const ApiRequest& request) {
  clickhouse::ReadCheck check;
  ASSIGN_OR_RETURN(check.allows_stale_tables, request.get_flag("allow_stale_tables"));
  const Result<bool> is_for_reads = request.get_flag("read");
  if (is_for_reads == false) {
    if (!check.allows_stale_tables) return std::nullopt;
    return make_error(ErrorCode::invalid_argument, "allow_stale_tables needs the parameter read");
  }
  if (is_for_reads) return check;
  check.table_pattern = request.get_parameter("read");
  RETURN_IF_ERROR(check_name("table", *check.table_pattern));
  return check;
}

struct Readiness {
  Task<ApiResult> answer_request(const ApiRequest& request) const;
  Task<Status> check_readable(const MemberStatus& status, clickhouse::ReadCheck check) const;
  Task<Status> check_writable(Member& member, const fuse::MountStatus& mount_status,
                              std::string table) const;

  const DrainGate& gate;
  fuse::Mount* mount;
  clickhouse::AgentThread* agent;
};

Task<Status> Readiness::check_readable(const MemberStatus& status,
                                       clickhouse::ReadCheck check) const {
  for (const FollowStatistics& source : status.statistics.replication.sources) {
    if (to_seconds(source.lag) > kMaxHealthyLagSeconds)
      co_return make_error(ErrorCode::not_mounted, "the member is behind one of its sources");
  }
  if (agent == nullptr) co_return Status();
  co_return co_await agent->check_readable(std::move(check));
}

Task<Status> Readiness::check_writable(Member& member, const fuse::MountStatus& mount_status,
                                       std::string table) const {
  if (agent != nullptr) {
    CO_ASSIGN_OR_RETURN(const std::string uuid, co_await agent->find_writable_uuid(table));
    if (std::ranges::contains(mount_status.file_system.unloaded_tables, uuid,
                              &filesystem::UnloadedTable::id)) {
      co_return make_error(ErrorCode::not_mounted, "ClickHouse has not loaded the table");
    }
  }
  // This comes last, because only the lease ensures that no other member is the writer.
  CO_ASSIGN_OR_RETURN(const TableAccess access, co_await member.get_table_access(table));
  if (access.is_writable && !access.writer.empty()) co_return Status();
  co_return make_error(ErrorCode::not_mounted, "this member does not write the table");
}

Task<ApiResult> Readiness::answer_request(const ApiRequest& request) const {
  CO_ASSIGN_OR_RETURN(const auto read_check, parse_read_check(request));
  const bool is_for_writes = request.target.find_parameter("write").has_value();
  const std::string table = request.get_parameter("write");
  if (is_for_writes) CO_RETURN_IF_ERROR(check_name("table", table));
  if ((read_check || is_for_writes) && mount != nullptr && agent == nullptr) {
    co_return make_error(ErrorCode::invalid_argument,
                         "with --mount, the parameters read and write need --clickhouse-url");
  }
  if (gate.is_closed()) co_return make_error(ErrorCode::not_mounted, "the member is shutting down");
  const MemberStatus status = co_await request.member.get_status();
  if (status.state != MemberState::live)
    co_return make_error(ErrorCode::not_mounted, "state={}", get_member_state_name(status.state));
  fuse::MountStatus mount_status{.is_mounted = true};
  if (mount != nullptr) mount_status = co_await mount->get_status();
  if (!mount_status.is_mounted)
    co_return make_error(ErrorCode::not_mounted, "the directory of --mount is not mounted");
  Status result;
  if (read_check) result = co_await check_readable(status, *read_check);
  if (is_for_writes && result)
    result = co_await check_writable(request.member, mount_status, table);
  if (!result) co_return make_error(ErrorCode::not_mounted, "{}", result.error().message);
  co_return make_response("text/plain; charset=utf-8", Bytes(std::string("ok\n")));
}

}  // namespace

void add_readiness_routes(Router& router, const DrainGate& gate, fuse::Mount* mount,
                          clickhouse::AgentThread* agent) {
  // It needs no token, so no message may name another table than the request does.
  router.add_route(
      {.method = "GET",
       .pattern = "/readyz",
       .handler = std::bind_front(&Readiness::answer_request, Readiness{gate, mount, agent}),
       .parameter_names = {"read", "allow_stale_tables", "write"},
       .is_public = true});
}

}  // namespace blobpool::server
