#pragma once

#include "base/shared_call.h"
#include "http/client.h"
#include "sql_endpoint/admission.h"
#include "sql_endpoint/distributed_tables.h"
#include "sql_endpoint/writer_directory.h"

namespace blobpool::sql_endpoint {

/// A server that has admitted a statement.
struct Destination {
  /// To another member's SQL listener. Null for the local ClickHouse.
  std::shared_ptr<http::Client> peer;
  /// Of that member's API.
  std::string peer_address;
  std::string ticket;
  /// By the local ClickHouse.
  Admission admission;
};

/// Finds the server for a statement. Use it on the runtime's executor.
class Router {
 public:
  Router(Runtime& runtime, IoThreads& threads, Member& member, const MemberOptions& options,
         Admissions& admissions, clickhouse::Connection& connection);

  /// Makes one attempt. Every name of `statement` must have its database.
  Task<Result<Destination>> select_destination(Statement statement, TimePoint deadline);
  /// Returns a server for any number of ordinary queries.
  Task<Result<Destination>> select_reusable_reader(TimePoint deadline);
  /// Returns this member, and the others that are running.
  Task<Result<std::vector<std::string>>> list_members(TimePoint deadline);
  /// Makes one attempt to admit a consistent statement there. Fails with `unsupported` if `member`
  /// has no SQL endpoint, or no longer runs.
  Task<Result<Destination>> select_member(std::string member, TimePoint deadline);
  /// Fails the pending and later requests to other members.
  void close_clients();

 private:
  Task<Result<Destination>> select_reader(AdmissionRequest request, TimePoint deadline);
  Task<TableSet> fetch_own_tables(TimePoint deadline);
  Task<Result<Destination>> select_writer(const Statement& statement, AdmissionRequest request,
                                          TimePoint deadline);
  /// Returns the local server if `name` is a Distributed table that takes inserts there.
  Task<std::optional<Destination>> select_distributor(TableName name, TimePoint deadline);
  /// For a statement whose tables have no writer.
  Task<Result<Destination>> select_creator(const Statement& statement, AdmissionRequest request,
                                           TimePoint deadline);
  Task<Result<Destination>> request_admission(std::string member, AdmissionRequest request,
                                              TimePoint deadline);
  /// Waits for a consistent statement's admission only while the member at `address` answers.
  Task<Result<Bytes>> send_admission_request(std::string address, AdmissionRequest request);
  [[nodiscard]] std::vector<std::string> list_known_members() const;
  Result<std::shared_ptr<http::Client>> get_client(const std::string& address, std::uint16_t port);
  Task<Status> load_catalog();
  Task<Status> load_addresses();
  /// Does nothing if the last reload is recent. The reload continues after `deadline`.
  Task<> refresh_addresses(TimePoint deadline);

  Runtime& runtime_;
  IoThreads& threads_;
  Member& member_;
  const MemberOptions& options_;
  Admissions& admissions_;
  WriterDirectory directory_;
  DistributedTables distributed_tables_;
  /// Of the other live members.
  std::map<std::string, std::string> addresses_;
  /// Of all members.
  std::vector<std::string> member_names_;
  /// By origin.
  std::map<std::string, std::shared_ptr<http::Client>> clients_;
  TimePoint next_address_load_time_ = TimePoint::min();
  /// For fetch_own_tables().
  TimePoint next_catalog_load_time_ = TimePoint::min();
  bool has_catalog_ = false;
  SharedCall catalog_loads_{runtime_, [this] { return load_catalog(); }};
  SharedCall address_loads_{runtime_, [this] { return load_addresses(); }};
};

}  // namespace blobpool::sql_endpoint
