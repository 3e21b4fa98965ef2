#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "api/documents.h"
#include "blobpool/member.h"
#include "http/server.h"
#include "http/url.h"

namespace blobpool::server {

/// A request that has matched a route. It lives until the route's handler returns.
struct ApiRequest {
  Member& member;
  http::ServerRequest& message;
  http::Target target;
  /// The decoded values of the pattern's variables.
  std::map<std::string, std::string, std::less<>> variables;

  /// Both return "" if the request has no such parameter or header.
  [[nodiscard]] std::string get_parameter(std::string_view name) const;
  [[nodiscard]] std::string get_header(std::string_view name) const;
  /// False if absent. Accepts the bare name, "true", "1", "false" and "0".
  [[nodiscard]] Result<bool> get_flag(std::string_view name) const;
  [[nodiscard]] Result<std::uint64_t> get_number(std::string_view name,
                                                 std::uint64_t default_value) const;

  /// Opens the part that the variables "table" and "part" name, at the request's min_position.
  [[nodiscard]] Task<Result<std::shared_ptr<const PartReader>>> open_part() const;

  /// Fails with `too_large` above `max_size` bytes.
  [[nodiscard]] Task<Result<Bytes>> read_body(std::uint64_t max_size) const;
  /// Reserves the memory for parsing the body. Fails with `too_large` if it has more bytes or
  /// values than any request needs.
  [[nodiscard]] Task<Result<Bytes>> read_json_text() const;

  template <typename Document>
  [[nodiscard]] Task<Result<Document>> read_document() const {
    CO_ASSIGN_OR_RETURN(const Bytes body, co_await read_json_text());
    Result<Document> document = api::parse_document<Document>(body.get_view());
    // The tree is freed, and other documents must not wait for this request's commit.
    message.body->release_memory();
    co_return document;
  }
};

/// An error becomes the API's error document, with the status of its code.
using ApiResult = Result<http::ServerResponse>;

struct Route {
  /// A GET route also answers HEAD, and accepts the read-only token.
  std::string method;
  /// As in "/v1/tables/{table}". A last "{name...}" matches all remaining segments.
  std::string pattern;
  std::function<Task<ApiResult>(const ApiRequest&)> handler;
  /// A request with any other query parameter is refused, so that a misspelled one cannot silently
  /// change what it reads or writes.
  std::vector<std::string> parameter_names;
  /// Needs no token.
  bool is_public = false;
  /// A shutdown refuses new requests to the route, and waits for the pending ones.
  bool is_drained = false;
};

/// Finds routes by method and path. Thread-safe once all routes are added.
class Router {
 public:
  struct Match {
    /// Null if no route matches. The path is then known if there are `allowed_methods`.
    const Route* route = nullptr;
    std::map<std::string, std::string, std::less<>> variables;
    std::vector<std::string> allowed_methods;
  };

  void add_route(Route route);
  [[nodiscard]] Match find_route(std::string_view method, const http::Target& target) const;

 private:
  struct Entry {
    Route route;
    std::vector<std::string> pattern_segments;
  };
  std::vector<Entry> entries_;
};

http::ServerResponse make_response(std::string content_type, Bytes body, int status = 200);
http::ServerResponse make_json_response(const json::value& document, int status = 200);
/// Has the Blobpool-Position header and, unless `status` is 204, `document` plus "position".
http::ServerResponse make_commit_response(const CommitResult& commit, int status,
                                          json::object document = {});
http::ServerResponse make_error_response(const Error& error);

}  // namespace blobpool::server
