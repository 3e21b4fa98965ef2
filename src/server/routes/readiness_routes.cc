// The checks by which a load balancer selects a member.

#include "blobpool/names.h"
#include "server/readiness.h"
#include "server/routes/clickhouse_routes.h"

namespace blobpool::server {
namespace {

constexpr Duration kConsistencyTimeout = 10s;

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

Task<Status> check_writable(const Readiness& readiness, std::string table) {
  CO_RETURN_IF_ERROR(co_await readiness.check_loaded(table));
  // This comes last, because only the lease ensures that no other member is the writer.
  CO_ASSIGN_OR_RETURN(const TableAccess access, co_await readiness.member.get_table_access(table));
  if (access.is_writable && !access.writer.empty()) co_return Status();
  co_return make_error(ErrorCode::not_mounted, "this member does not write the table");
}

Task<ApiResult> answer_request(Readiness readiness, const DrainGate& gate,
                               const ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto read_check, parse_read_check(request));
  CO_ASSIGN_OR_RETURN(const bool is_consistent, request.get_flag("consistent"));
  const bool is_for_writes = request.target.find_parameter("write").has_value();
  const std::string table = request.get_parameter("write");
  if (is_for_writes) CO_RETURN_IF_ERROR(check_name("table", table));
  if ((read_check || is_for_writes || is_consistent) && readiness.mount != nullptr &&
      readiness.agent == nullptr) {
    co_return make_error(
        ErrorCode::invalid_argument,
        "with --mount, the parameters read, write and consistent need --clickhouse-url");
  }
  if (gate.is_closed()) co_return make_error(ErrorCode::not_mounted, "the member is shutting down");
  Status result = co_await readiness.check_serving();
  // ClickHouse's url() sends several HEAD requests first. The cause of a failure can name a table.
  if (is_consistent && result && request.message.method != "HEAD" &&
      !co_await readiness.wait_until_consistent(kConsistencyTimeout)) {
    result = make_error(ErrorCode::not_mounted,
                        "a writer has not answered, or ClickHouse has not loaded its changes");
  }
  if (read_check && result) result = co_await readiness.check_readable(*read_check);
  if (is_for_writes && result) result = co_await check_writable(readiness, table);
  if (!result) co_return make_error(ErrorCode::not_mounted, "{}", result.error().message);
  co_return make_response("text/plain; charset=utf-8", Bytes(std::string("ok\n")));
}

}  // namespace

void add_readiness_routes(Router& router, const DrainGate& gate, const Readiness& readiness) {
  // It needs no token, so no message may name another table than the request does.
  router.add_route({.method = "GET",
                    .pattern = "/readyz",
                    .handler = std::bind_front(answer_request, readiness, std::cref(gate)),
                    .parameter_names = {"read", "allow_stale_tables", "write", "consistent"},
                    .is_public = true});
}

}  // namespace blobpool::server
