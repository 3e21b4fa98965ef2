#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "clickhouse/sql/result_rows.h"
#include "clickhouse/sql/sql.h"
#include "http/client.h"

namespace blobpool::clickhouse {

struct ConnectionOptions {
  /// ClickHouse's HTTP interface: http://HOST:PORT or https://HOST:PORT.
  std::string url;
  /// If both are empty, requests carry no credentials.
  std::string user;
  std::string password;
  /// A statement that loads parts blocks through an outage of the store.
  Duration statement_timeout = 10min;
};

/// The values of X-ClickHouse-Exception-Code that the agent handles.
enum class ServerError : std::uint16_t {
  unknown_function = 46,
  table_already_exists = 57,
  unknown_table = 60,
  unknown_database = 81,
  too_many_simultaneous_queries = 202,
  setting_constraint_violation = 452,
  access_denied = 497,
  too_many_tables = 724,
};

/// Whether ClickHouse has failed a statement with `code`. Text that its message quotes cannot
/// match.
bool is_server_error(const Error& error, ServerError code);
template <typename T>
bool has_server_error(const Result<T>& result, ServerError code) {
  return !result && is_server_error(result.error(), code);
}

/// Returns `statement` without the definition in it, which can have keys and passwords.
std::string_view describe_statement(std::string_view statement);

/// Runs statements on one ClickHouse server.
class Connection {
 public:
  virtual ~Connection() = default;

  /// Returns the statement's output. A transient error means that the server has not answered, so
  /// the statement may have run. If the server reports a failure, the error is `internal`.
  virtual Task<Result<std::string>> run_statement(std::string statement) = 0;
  /// Fails every pending and future call.
  virtual void close() = 0;
};

/// Returns a connection that sends each statement as the body of one POST. `threads` must outlive
/// it.
Result<std::unique_ptr<Connection>> open_connection(IoThreads& threads,
                                                    const ConnectionOptions& options);

}  // namespace blobpool::clickhouse
