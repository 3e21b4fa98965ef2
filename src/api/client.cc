#include "api/client.h"

#include <algorithm>
#include <boost/asio/steady_timer.hpp>
#include <boost/json/serialize.hpp>
#include <boost/uuid/random_generator.hpp>
#include <boost/uuid/uuid_io.hpp>

#include "api/error_mapping.h"
#include "base/clock.h"
#include "http/fields.h"

namespace blobpool::api {
namespace {

// The Retry-After of the server.
constexpr Duration kMaxRetryDelay = 1s;
constexpr std::uint64_t kMaxErrorBodySize = kMiB;

std::string format_target(const Request& request) {
  std::string target;
  for (const std::string& segment : request.segments) {
    target += '/' + http::encode_component(segment);
  }
  http::QueryParameters query = request.query;
  std::erase_if(query, [](const auto& parameter) { return parameter.second.empty(); });
  return target + http::format_query(query);
}

Task<Error> read_error(http::ClientResponse response) {
  if (response.stream) {
    const Result<ByteChain> body = co_await read_all(*response.stream, kMaxErrorBodySize);
    if (body) response.body = body->flatten();
  }
  co_return decode_error(response.status, response.body.get_view());
}

}  // namespace

BodyFactory make_json_body(const json::value& document) {
  return [body = Bytes(json::serialize(document))] { return http::Body{.bytes = body}; };
}

std::string make_idempotency_key() {
  thread_local boost::uuids::random_generator generate_uuid;
  return boost::uuids::to_string(generate_uuid());
}

Task<bool> RetrySchedule::wait_for_retry(Error error) {
  // The timeout starts at the first failure, since one upload can take longer than it.
  if (!deadline_) deadline_ = get_boot_time() + options_->retry_timeout;
  if (get_boot_time() + delay_ > *deadline_) co_return false;
  if (options_->retry_observer) options_->retry_observer(error);
  asio::steady_timer timer(co_await asio::this_coro::executor, delay_);
  co_await timer.async_wait();
  delay_ = std::min(2 * delay_, kMaxRetryDelay);
  co_return true;
}

Result<Client> Client::create(IoThreads& threads, ClientOptions options) {
  ASSIGN_OR_RETURN(
      auto connections,
      http::Client::create(threads, {.origin = options.server_url,
                                     .tls_ca_file = options.tls_ca_file,
                                     .max_connection_count = options.max_connection_count}));
  return Client(std::move(connections), std::move(options));
}

Task<Result<http::ClientResponse>> Client::send_once(const Request& request) const {
  http::ClientRequest message{
      .method = request.method, .target = format_target(request), .headers = request.headers};
  if (!options_.token.empty()) message.headers.set("Authorization", "Bearer " + options_.token);
  if (request.make_body) message.body = request.make_body();
  if (options_.request_timeout) message.deadline = get_boot_time() + *options_.request_timeout;

  Result<http::ClientResponse> response =
      co_await (request.is_streaming ? connections_->send_streaming(std::move(message))
                                     : connections_->send(std::move(message)));
  if (has_error(response, ErrorCode::outcome_unknown) && request.method == "GET") {
    response.error().code = ErrorCode::storage_unavailable;
  }
  if (response && response->status >= 400) {
    co_return std::unexpected(co_await read_error(*std::move(response)));
  }
  co_return response;
}

Task<Result<http::ClientResponse>> Client::send(Request request) const {
  RetrySchedule schedule = make_retry_schedule();
  const std::optional<std::string_view> key = request.headers.find(kIdempotencyKeyHeader);
  bool may_have_applied = false;
  while (true) {
    Result<http::ClientResponse> response = co_await send_once(request);
    if (response) co_return response;
    Error& error = response.error();
    may_have_applied |= error.code == ErrorCode::outcome_unknown;
    if (may_have_applied && !request.retries_unknown_outcome) co_return response;
    if (error.is_transient() && co_await schedule.wait_for_retry(error)) continue;
    // The refusal of a later attempt does not show that an earlier one had no effect.
    if (may_have_applied && (key || error.is_transient())) {
      error.code = ErrorCode::outcome_unknown;
      if (key) error.message += fmt::format("; repeat the write with idempotency_key={}", *key);
    }
    co_return response;
  }
}

Task<Result<WriteResult>> Client::send_write(Request request, std::string idempotency_key) const {
  if (idempotency_key.empty() && options_.retry_timeout > 0s)
    idempotency_key = make_idempotency_key();
  if (!idempotency_key.empty())
    request.headers.add(kIdempotencyKeyHeader, std::move(idempotency_key));
  CO_ASSIGN_OR_RETURN(const http::ClientResponse response, co_await send(std::move(request)));
  co_return WriteResult{
      .position = std::string(response.headers.find(kPositionHeader).value_or("")),
      .is_created = response.status == 201};
}

Task<Result<WriteResult>> Client::insert_part(InsertRequest insert) const {
  Request request{.method = "PUT",
                  .segments = {"v1", "tables", insert.table, "parts", insert.part},
                  .query = {{"base", insert.base_part}},
                  .make_body = std::move(insert.make_body)};
  for (std::string& part : insert.replaced_parts) {
    request.query.emplace_back("replace", std::move(part));
  }
  for (std::string& path : insert.removed_paths) {
    request.query.emplace_back("remove", std::move(path));
  }
  return send_write(std::move(request), std::move(insert.idempotency_key));
}

Task<Result<WriteResult>> Client::drop_part(std::string table, std::string part) const {
  return send_write({.method = "DELETE",
                     .segments = {"v1", "tables", std::move(table), "parts", std::move(part)}});
}

Task<Result<WriteResult>> Client::commit_transaction(json::array operations,
                                                     std::string idempotency_key) const {
  return send_write({.method = "POST",
                     .segments = {"v1", "transactions"},
                     .make_body = make_json_body({{"operations", std::move(operations)}})},
                    std::move(idempotency_key));
}

Task<Result<TableListDocument>> Client::list_tables(std::string min_position,
                                                    std::string snapshot) const {
  return fetch_document<TableListDocument>(
      {.segments = {"v1", "tables"},
       .query = {{"min_position", std::move(min_position)}, {"snapshot", std::move(snapshot)}}});
}

Task<Result<PartListDocument>> Client::list_parts(std::string table, std::string min_position,
                                                  std::string snapshot) const {
  return fetch_document<PartListDocument>(
      {.segments = {"v1", "tables", std::move(table), "parts"},
       .query = {{"min_position", std::move(min_position)}, {"snapshot", std::move(snapshot)}}});
}

Task<Result<PartDetailDocument>> Client::get_part(const FileRequest& file) const {
  return fetch_document<PartDetailDocument>(
      {.segments = {"v1", "tables", file.table, "parts", file.part},
       .query = {{"min_position", file.min_position},
                 {"origin", file.origin},
                 {"snapshot", file.snapshot}}});
}

Task<Result<FileContent>> Client::read_file(FileRequest file) const {
  Request request{.segments = {"v1", "tables", file.table, "parts", file.part, "files", file.path},
                  .query = {{"min_position", file.min_position},
                            {"origin", file.origin},
                            {"snapshot", file.snapshot}},
                  .is_streaming = true};
  if (file.range) request.headers.add("Range", http::format_range(*file.range));
  if (!file.content_hash.empty()) request.headers.add("If-Match", '"' + file.content_hash + '"');
  CO_ASSIGN_OR_RETURN(const http::ClientResponse response, co_await send(std::move(request)));

  const auto size = http::parse_decimal(response.headers.find("Content-Length").value_or(""));
  if (!size) {
    co_return make_error(ErrorCode::internal, "the reply for path={:?} has no Content-Length",
                         file.path);
  }
  co_return FileContent{.stream = response.stream, .size = *size};
}

Task<Result<ChangeListDocument>> Client::read_changes(std::string after_position,
                                                      Duration timeout) const {
  return fetch_document<ChangeListDocument>(
      {.segments = {"v1", "changes"},
       .query = {{"after", std::move(after_position)},
                 {"timeout", fmt::to_string(to_seconds(timeout))}}});
}

Task<Result<json::object>> Client::get_status() const {
  return fetch_document<json::object>({.segments = {"v1", "status"}});
}

Task<Result<CatalogDocument>> Client::list_catalog(std::string table_pattern) const {
  return fetch_document<CatalogDocument>(
      {.segments = {"v1", "catalog"}, .query = {{"table", std::move(table_pattern)}}});
}

Task<Result<WriterSelectionDocument>> Client::select_writer(std::string table) const {
  return fetch_document<WriterSelectionDocument>(
      {.method = "POST", .segments = {"v1", "tables", std::move(table), "writer"}});
}

}  // namespace blobpool::api
