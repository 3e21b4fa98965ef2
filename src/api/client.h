#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "api/catalog_documents.h"
#include "api/documents.h"
#include "http/client.h"
#include "http/url.h"

namespace blobpool::api {

struct ClientOptions {
  /// http://HOST:PORT or https://HOST:PORT.
  std::string server_url;
  std::string token;
  /// A PEM file that replaces the system's trusted certificates.
  std::string tls_ca_file;
  /// Further requests wait for a connection.
  std::size_t max_connection_count = http::ClientOptions().max_connection_count;
  /// A call repeats its request after a transient error for this long. Zero makes one attempt.
  Duration retry_timeout{};
  /// Bounds one attempt, with its bodies.
  std::optional<Duration> request_timeout;
  /// Called before each retry.
  std::function<void(const Error&)> retry_observer;
};

/// The delays between the attempts of one call. `options` must outlive it.
class RetrySchedule {
 public:
  explicit RetrySchedule(const ClientOptions& options) : options_(&options) {}

  /// Returns false at once if ClientOptions::retry_timeout leaves no time for another attempt.
  Task<bool> wait_for_retry(Error error);

 private:
  const ClientOptions* options_;
  std::optional<TimePoint> deadline_;
  Duration delay_ = 50ms;
};

/// Returns the request's body from its start, once for each attempt.
using BodyFactory = std::function<http::Body()>;

struct Request {
  std::string method = "GET";
  /// The path's segments, not percent-encoded.
  std::vector<std::string> segments;
  /// Parameters with an empty value are left out.
  http::QueryParameters query;
  http::Headers headers;
  BodyFactory make_body;
  /// Returns a successful reply's body in ClientResponse::stream.
  bool is_streaming = false;
  /// False if the reply to a repetition would omit the effects of an earlier attempt.
  bool retries_unknown_outcome = true;
};

struct InsertRequest {
  std::string table;
  std::string part;
  /// Produces a tar; see TarWriter.
  BodyFactory make_body;
  std::vector<std::string> replaced_parts;
  std::string base_part;
  std::vector<std::string> removed_paths;
  /// A client that retries chooses one if this is empty.
  std::string idempotency_key;
};

struct WriteResult {
  std::string position;
  bool is_created = false;
};

struct FileRequest {
  std::string table;
  std::string part;
  std::string path;
  /// Not empty. Absent for the whole file.
  std::optional<ByteRange> range;
  /// If set, the read fails with `precondition_failed` unless the part has this content hash.
  std::string content_hash;
  std::string min_position;
  /// Selects among the contents of a conflicted part.
  std::string origin;
  /// Empty for the current tables.
  std::string snapshot;
};

struct FileContent {
  /// Fails with a transient error if the body is cut short.
  std::shared_ptr<ByteSource> stream;
  std::uint64_t size = 0;
};

/// A client of the member HTTP API. Thread-safe: a call may be awaited on any executor, and the
/// client must outlive it. Errors are the server's; a connection failure is `storage_unavailable`
/// if the request had no effect, and otherwise `outcome_unknown`.
class Client {
 public:
  /// `threads` must outlive the client.
  static Result<Client> create(IoThreads& threads, ClientOptions options);

  Task<Result<WriteResult>> insert_part(InsertRequest insert) const;
  Task<Result<WriteResult>> drop_part(std::string table, std::string part) const;
  /// Each operation is an object such as {"op": "drop", "table": "t", "part": "p"}.
  Task<Result<WriteResult>> commit_transaction(json::array operations,
                                               std::string idempotency_key = {}) const;

  Task<Result<TableListDocument>> list_tables(std::string min_position = {},
                                              std::string snapshot = {}) const;
  Task<Result<PartListDocument>> list_parts(std::string table, std::string min_position = {},
                                            std::string snapshot = {}) const;
  /// Describes the part that holds `file`.
  Task<Result<PartDetailDocument>> get_part(const FileRequest& file) const;
  Task<Result<FileContent>> read_file(FileRequest file) const;
  Task<Result<ChangeListDocument>> read_changes(std::string after_position, Duration timeout) const;
  Task<Result<json::object>> get_status() const;
  /// Lists the tables of the whole pool that match a glob, or all if that is empty.
  Task<Result<CatalogDocument>> list_catalog(std::string table_pattern = {}) const;
  /// See Member::select_writer().
  Task<Result<WriterSelectionDocument>> select_writer(std::string table) const;

  /// Sends any request. A status of 400 or above is an error.
  Task<Result<http::ClientResponse>> send(Request request) const;
  /// Sends a write with an idempotency key, so that its retries apply it at most once.
  Task<Result<WriteResult>> send_write(Request request, std::string idempotency_key = {}) const;

  template <typename Document = json::value>
  Task<Result<Document>> fetch_document(Request request) const {
    const bool is_write = request.method != "GET";
    CO_ASSIGN_OR_RETURN(const http::ClientResponse response, co_await send(std::move(request)));
    Result<Document> document = parse_document<Document>(response.body.get_view());
    if (document) co_return document;
    co_return make_error(
        is_write ? ErrorCode::outcome_unknown : ErrorCode::unsupported,
        "the reply with status={} is unreadable; use the command of the member's version: {}",
        response.status, document.error().message);
  }

  [[nodiscard]] const ClientOptions& get_options() const { return options_; }
  [[nodiscard]] RetrySchedule make_retry_schedule() const { return RetrySchedule(options_); }

 private:
  Client(std::shared_ptr<http::Client> connections, ClientOptions options)
      : connections_(std::move(connections)), options_(std::move(options)) {}

  Task<Result<http::ClientResponse>> send_once(const Request& request) const;

  std::shared_ptr<http::Client> connections_;
  ClientOptions options_;
};

BodyFactory make_json_body(const json::value& document);

/// Returns a new random value for the Idempotency-Key header.
std::string make_idempotency_key();

}  // namespace blobpool::api
