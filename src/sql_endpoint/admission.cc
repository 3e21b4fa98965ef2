#include "sql_endpoint/admission.h"

#include <boost/describe.hpp>
#include <boost/json/serialize.hpp>

#include "api/documents.h"
#include "base/hashing.h"

namespace blobpool::sql_endpoint {

BOOST_DESCRIBE_STRUCT(TableSet, (), (member, sources))
BOOST_DESCRIBE_STRUCT(AdmissionRequest, (),
                      (member, is_query, allows_stale_tables, is_consistent, is_creation,
                       excludes_spare, is_reusable, written_tables, readable_tables))
BOOST_DESCRIBE_STRUCT(AdmissionReply, (), (port, ticket))

namespace {

constexpr Duration kTicketLifetime = 5s;

Bytes encode_document(const auto& document) {
  return Bytes(json::serialize(json::value_from(document)));
}

}  // namespace

Bytes encode_admission_request(const AdmissionRequest& request) { return encode_document(request); }

Result<AdmissionReply> decode_admission_reply(const Bytes& reply) {
  return api::parse_document<AdmissionReply>(reply.get_view());
}

Task<Status> Admissions::check_server(AdmissionRequest request) {
  if (request.is_query)
    co_return co_await server_.check_readable(request.allows_stale_tables || request.is_consistent);
  for (const std::string& table : request.written_tables) {
    Status status = co_await server_.check_writable(table);
    if (!status && !request.is_creation) status.error().code = ErrorCode::not_mounted;
    CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

Task<Result<Admission>> Admissions::admit_statement(AdmissionRequest request) {
  if (request.member != options_.name)
    co_return make_error(ErrorCode::not_mounted, "member={} has its address", options_.name);
  if (request.is_creation && options_.is_read_only)
    co_return make_error(ErrorCode::precondition_failed, "it has --read-only");
  if (request.excludes_spare && !options_.failover_members.empty())
    co_return make_error(ErrorCode::precondition_failed, "it has --failover-for");
  if (!request.readable_tables.sources.empty()) {
    const MemberStatus status = co_await member_.get_status();
    if (!covers_tables(options_.name, status.follow_rules, request.readable_tables))
      co_return make_error(ErrorCode::precondition_failed, "it does not follow the same tables");
  }
  if (request.is_consistent) {
    CO_RETURN_IF_ERROR(co_await check_server(request));
    CO_RETURN_IF_ERROR(co_await server_.wait_until_consistent(kSynchronizationTimeout));
  }
  CO_ASSIGN_OR_RETURN(WriteGate::Guard guard, write_gate_.begin_write(request.written_tables));
  CO_RETURN_IF_ERROR(co_await check_server(request));
  if (is_closed_) co_return make_error(ErrorCode::not_mounted, "the member is shutting down");
  co_return Admission{std::move(request), std::move(guard)};
}

Task<Result<Bytes>> Admissions::issue_ticket(Bytes encoded_request, std::uint16_t port) {
  CO_ASSIGN_OR_RETURN(const auto request,
                      api::parse_document<AdmissionRequest>(encoded_request.get_view()));
  CO_ASSIGN_OR_RETURN(Admission admission, co_await admit_statement(request));
  if (request.is_reusable) co_return encode_document(AdmissionReply{port, reusable_ticket_});
  const AdmissionReply reply{port, generate_ticket()};
  tickets_.emplace(reply.ticket, std::move(admission));
  runtime_.spawn(expire_ticket(reply.ticket));
  co_return encode_document(reply);
}

Result<Admission> Admissions::redeem_ticket(const std::string& ticket) {
  if (auto entry = tickets_.extract(ticket)) return std::move(entry.mapped());
  return make_error(ErrorCode::not_mounted, "the ticket of the forwarded statement is not valid");
}

bool Admissions::is_reusable_ticket(std::string_view ticket) const {
  return are_secrets_equal(ticket, reusable_ticket_);
}

std::string Admissions::generate_ticket() {
  RandomGenerator& random = runtime_.get_random();
  return fmt::format("{:016x}{:016x}", random.generate_bits(), random.generate_bits());
}

Task<> Admissions::expire_ticket(std::string ticket) {
  co_await runtime_.sleep_for(kTicketLifetime);
  tickets_.erase(ticket);
}

}  // namespace blobpool::sql_endpoint
