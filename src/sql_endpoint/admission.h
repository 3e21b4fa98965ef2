#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/concurrency.h"
#include "blobpool/member.h"
#include "sql_endpoint/table_coverage.h"
#include "sql_endpoint/write_gate.h"

namespace blobpool::sql_endpoint {

/// Carries AdmissionReply::ticket.
inline constexpr std::string_view kTicketHeader = "X-Blobpool-Ticket";

/// For each of the two waits of a consistent statement.
inline constexpr Duration kSynchronizationTimeout = 10s;

/// The ClickHouse beside a member. Thread-safe.
class LocalServer {
 public:
  virtual ~LocalServer() = default;

  /// Fails unless ClickHouse answers, and receives the changes of its followed tables.
  virtual Task<Status> check_readable(bool allows_stale_tables) = 0;
  /// Fails with `conflict` if another member writes or would create `pool_table`, and with a
  /// transient error if a statement on it could succeed later, but not now.
  virtual Task<Status> check_writable(std::string pool_table) = 0;
  /// Returns once ClickHouse shows every statement that any server acknowledged before the call.
  virtual Task<Status> wait_until_consistent(Duration timeout) = 0;
};

/// What a server must be able to do before a statement is sent to it.
struct AdmissionRequest {
  /// The member that the caller expects at the address.
  std::string member;
  bool is_query = false;
  bool allows_stale_tables = false;
  bool is_consistent = false;
  /// The tables have no writer. A member that may not create them refuses it permanently.
  bool is_creation = false;
  /// So does a member with --failover-for.
  bool excludes_spare = false;
  /// Asks for the ticket that admits any number of ordinary queries, while the server is readable.
  bool is_reusable = false;
  std::vector<std::string> written_tables;
  /// Those of the member that forwards a query. A member that lacks one refuses it permanently.
  TableSet readable_tables;
};

/// Keep it until ClickHouse has answered the statement.
struct Admission {
  AdmissionRequest request;
  WriteGate::Guard guard;
};

struct AdmissionReply {
  /// Of the SQL listener.
  std::uint16_t port = 0;
  std::string ticket;
};

Bytes encode_admission_request(const AdmissionRequest& request);
Result<AdmissionReply> decode_admission_reply(const Bytes& reply);

/// Decides whether this server takes a statement, before any of it has been sent. A statement from
/// another member gets a ticket, which is valid once. Use it on the runtime's executor.
class Admissions {
 public:
  Admissions(Runtime& runtime, Member& member, LocalServer& server, const MemberOptions& options)
      : runtime_(runtime), member_(member), server_(server), options_(options) {}

  /// Fails with a transient error, unless the statement is not for this member.
  Task<Result<Admission>> admit_statement(AdmissionRequest request);
  /// The same, but ignores `is_consistent` and a pause, and has no effect.
  Task<Status> check_server(AdmissionRequest request);
  /// Answers encode_admission_request(). `port` is that of the SQL listener.
  Task<Result<Bytes>> issue_ticket(Bytes encoded_request, std::uint16_t port);
  Result<Admission> redeem_ticket(const std::string& ticket);
  /// Thread-safe.
  [[nodiscard]] bool is_reusable_ticket(std::string_view ticket) const;

  WriteGate& get_write_gate() { return write_gate_; }
  /// Refuses all further statements.
  void close() { is_closed_ = true; }
  [[nodiscard]] bool has_tickets() const { return !tickets_.empty(); }

 private:
  std::string generate_ticket();
  Task<> expire_ticket(std::string ticket);

  Runtime& runtime_;
  Member& member_;
  LocalServer& server_;
  const MemberOptions& options_;
  WriteGate write_gate_{runtime_};
  const std::string reusable_ticket_ = generate_ticket();
  std::map<std::string, Admission> tickets_;
  bool is_closed_ = false;
};

}  // namespace blobpool::sql_endpoint
