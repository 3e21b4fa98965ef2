#include "sql_endpoint/router.h"

#include <ranges>

#include "clickhouse/disk/ref_names.h"

namespace blobpool::sql_endpoint {
namespace {

// A member that takes longer is skipped, or asked again after the catalog has been read.
constexpr Duration kAdmissionTimeout = 1s;
// A reload reads every member's head.
constexpr Duration kMinAddressLoadInterval = 1s;
constexpr std::size_t kMaxReaderAttemptCount = 3;
// As ClickHouse's max_connections.
constexpr std::size_t kMaxConnectionCount = 4096;

}  // namespace

Router::Router(Runtime& runtime, IoThreads& threads, Member& member, const MemberOptions& options,
               Admissions& admissions, clickhouse::Connection& connection)
    : runtime_(runtime),
      threads_(threads),
      member_(member),
      options_(options),
      admissions_(admissions),
      distributed_tables_(runtime, connection) {}

Task<Result<Destination>> Router::select_destination(Statement statement, TimePoint deadline) {
  AdmissionRequest request{.is_query = statement.kind == StatementKind::query,
                           .is_consistent = statement.is_consistent};
  if (request.is_query) co_return co_await select_reader(request, deadline);
  if (statement.kind == StatementKind::local ||
      clickhouse::is_system_database(statement.tables.front().database)) {
    co_return co_await request_admission(options_.name, request, deadline);
  }
  if (statement.is_insert && distributed_tables_.get_hint(statement.tables.front())) {
    if (auto local = co_await select_distributor(statement.tables.front(), deadline))
      co_return *std::move(local);
  }
  for (const TableName& name : statement.tables)
    request.written_tables.push_back(clickhouse::make_pool_table_name(name));
  // A member admits only what it writes, so an outdated catalog costs one attempt.
  if (statement.kind != StatementKind::creation &&
      statement.kind != StatementKind::database_write && directory_.has_tables(statement)) {
    Result<Destination> destination = co_await select_writer(statement, request, deadline);
    if (destination) co_return destination;
  }
  CO_RETURN_IF_ERROR(co_await catalog_loads_.request_execution(deadline));
  co_return co_await select_writer(statement, request, deadline);
}

Task<Result<Destination>> Router::select_reusable_reader(TimePoint deadline) {
  return select_reader({.is_query = true, .is_reusable = true}, deadline);
}

Task<Result<std::vector<std::string>>> Router::list_members(TimePoint deadline) {
  CO_RETURN_IF_ERROR(co_await address_loads_.request_execution(deadline));
  co_return list_known_members();
}

Task<Result<Destination>> Router::select_member(std::string member, TimePoint deadline) {
  if (member != options_.name && !addresses_.contains(member))
    co_return make_error(ErrorCode::unsupported, "member={} is not running", member);
  co_return co_await request_admission(member, {.is_query = true, .is_consistent = true}, deadline);
}

Task<std::optional<Destination>> Router::select_distributor(TableName name, TimePoint deadline) {
  // This server must have the table's current columns and views.
  Result<Destination> local = co_await request_admission(
      options_.name, {.is_query = true, .is_consistent = true}, deadline);
  if (!local || !co_await distributed_tables_.check_table(std::move(name))) co_return std::nullopt;
  local->admission.request.is_query = false;
  co_return *std::move(local);
}

Task<Result<Destination>> Router::select_reader(AdmissionRequest request, TimePoint deadline) {
  const Result<Destination> local = co_await request_admission(options_.name, request, deadline);
  if (local) co_return local;
  co_await refresh_addresses(deadline);
  std::vector members(std::from_range, std::views::keys(addresses_));
  AdmissionRequest forwarded = request;
  forwarded.readable_tables = co_await fetch_own_tables(deadline);
  for (std::size_t count = 0; count < kMaxReaderAttemptCount && !members.empty();) {
    std::swap(members.back(), members[runtime_.get_random().generate_below(members.size())]);
    const Result<Destination> peer =
        co_await request_admission(members.back(), forwarded, deadline);
    if (peer) co_return peer;
    if (!has_error(peer, ErrorCode::precondition_failed)) ++count;
    members.pop_back();
  }
  if (request.is_consistent) co_return local;
  // A cause that all servers share must not stop the queries of every table.
  request.allows_stale_tables = true;
  co_return co_await request_admission(options_.name, request, deadline);
}

Task<TableSet> Router::fetch_own_tables(TimePoint deadline) {
  const TimePoint now = runtime_.get_time();
  if (!options_.is_read_only && now >= next_catalog_load_time_) {
    // The known catalog serves through an outage of the store.
    std::ignore =
        co_await catalog_loads_.request_execution(std::min(deadline, now + kAdmissionTimeout));
    next_catalog_load_time_ = runtime_.get_time() + kMinAddressLoadInterval;
  }
  const MemberStatus status = co_await member_.get_status();
  const bool may_write =
      has_catalog_ ? directory_.is_writer(options_.name) : !options_.is_read_only;
  co_return make_table_set(options_.name, may_write, status.follow_rules, member_names_);
}

Task<Result<Destination>> Router::select_writer(const Statement& statement,
                                                AdmissionRequest request, TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const std::string writer, directory_.find_writer(statement));
  if (writer.empty()) co_return co_await select_creator(statement, request, deadline);
  co_return co_await request_admission(writer, request, deadline);
}

Task<Result<Destination>> Router::select_creator(const Statement& statement,
                                                 AdmissionRequest request, TimePoint deadline) {
  co_await refresh_addresses(deadline);
  request.is_creation = true;
  // The server must know that the table is absent, and have its database.
  request.is_consistent = true;
  const std::vector<std::string> members =
      directory_.rank_creators(list_known_members(), statement.tables.front().database);
  for (const bool accepts_spare : {false, true}) {
    for (const std::string& member : members) {
      request.excludes_spare = !accepts_spare && !directory_.is_writer(member);
      const Result<Destination> destination = co_await request_admission(member, request, deadline);
      if (destination || destination.error().is_transient()) co_return destination;
    }
  }
  if (statement.kind == StatementKind::creation) {
    co_return make_error(ErrorCode::not_mounted,
                         "no running member with --sql-listen accepts new tables");
  }
  // ClickHouse reports the absence.
  co_return co_await request_admission(options_.name, {}, deadline);
}

Task<Result<Destination>> Router::request_admission(std::string member, AdmissionRequest request,
                                                    TimePoint deadline) {
  const auto make_refusal = [&](const Error& error) {
    return make_error(
        error.code == ErrorCode::outcome_unknown ? ErrorCode::not_mounted : error.code,
        "member={} does not take the statement: {}", member, error.message);
  };
  request.member = member;
  if (member == options_.name) {
    Result<Admission> admission = co_await admissions_.admit_statement(request);
    if (!admission) co_return make_refusal(admission.error());
    co_return Destination{.admission = *std::move(admission)};
  }
  if (!addresses_.contains(member)) co_await refresh_addresses(deadline);
  if (!addresses_.contains(member))
    co_return make_refusal({ErrorCode::not_mounted, "it is not running"});
  const std::string address = addresses_.at(member);
  const Result<AdmissionReply> reply =
      (co_await send_admission_request(address, request)).and_then(decode_admission_reply);
  if (!reply) {
    if (reply.error().is_transient()) co_await refresh_addresses(runtime_.get_time());
    co_return make_refusal(reply.error());
  }
  CO_ASSIGN_OR_RETURN(auto client, get_client(address, reply->port));
  co_return Destination{std::move(client), address, reply->ticket};
}

Task<Result<Bytes>> Router::send_admission_request(std::string address, AdmissionRequest request) {
  const Bytes message = encode_admission_request(request);
  if (!request.is_consistent)
    co_return co_await member_.call_peer_host(address, message, kAdmissionTimeout);
  const Future<Result<Bytes>> reply(runtime_);
  runtime_.spawn([&member = member_, reply, address, message]() -> Task<> {
    reply.set_value(co_await member.call_peer_host(
        address, message, kAdmissionTimeout + 2 * kSynchronizationTimeout));
  });
  // A lost machine does not close the connection, and its successor can be ready much earlier.
  while (!co_await reply.wait(runtime_.get_time() + kAdmissionTimeout)) {
    const Result<MemberStatus> status =
        co_await member_.fetch_peer_status(address, kAdmissionTimeout);
    if (!status) reply.set_value(make_error(ErrorCode::not_mounted, "it does not answer"));
  }
  co_return reply.get_value();
}

std::vector<std::string> Router::list_known_members() const {
  std::vector members(std::from_range, std::views::keys(addresses_));
  members.push_back(options_.name);
  return members;
}

Result<std::shared_ptr<http::Client>> Router::get_client(const std::string& address,
                                                         std::uint16_t port) {
  ASSIGN_OR_RETURN(http::Origin origin, http::parse_origin(address));
  origin.address.port = port;
  const std::string url = origin.to_string();
  if (!clients_.contains(url)) {
    ASSIGN_OR_RETURN(auto client, http::Client::create(
                                      threads_, {url, options_.peer_ca_file, kMaxConnectionCount}));
    clients_.emplace(url, std::move(client));
  }
  return clients_.at(url);
}

void Router::close_clients() {
  for (const auto& client : std::views::values(clients_)) client->close();
}

Task<Status> Router::load_catalog() {
  CO_ASSIGN_OR_RETURN(const std::vector<CatalogTable> tables, co_await member_.list_catalog());
  directory_ = WriterDirectory(tables);
  has_catalog_ = true;
  co_return Status();
}

Task<Status> Router::load_addresses() {
  CO_ASSIGN_OR_RETURN(Maintenance* const maintenance, co_await member_.get_maintenance());
  CO_ASSIGN_OR_RETURN(const std::vector<MemberInfo> members, co_await maintenance->list_members());
  addresses_.clear();
  member_names_.clear();
  for (const MemberInfo& member : members) {
    member_names_.push_back(member.name);
    if (member.state == "live" && !member.address.empty() && member.name != options_.name)
      addresses_.emplace(member.name, member.address);
  }
  next_address_load_time_ = runtime_.get_time() + kMinAddressLoadInterval;
  co_return Status();
}

Task<> Router::refresh_addresses(TimePoint deadline) {
  if (runtime_.get_time() < next_address_load_time_) co_return;
  // The known addresses serve through an outage of the store.
  const TimePoint limit = std::min(deadline, runtime_.get_time() + kAdmissionTimeout);
  std::ignore = co_await address_loads_.request_execution(limit);
}

}  // namespace blobpool::sql_endpoint
