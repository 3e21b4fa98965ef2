#include "clickhouse/agent/connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "base/clock.h"
#include "base/errors.h"
#include "base/log.h"
#include "base/units.h"

namespace blobpool::clickhouse {
namespace {

constexpr std::size_t kMaxReportedReplySize = 500;
// A wide table's definition can exceed the parser's default limits, but a smaller one cannot.
constexpr std::size_t kMaxOrdinaryStatementSize = 50'000;
constexpr const char* kUnlimitedTarget = "/?max_query_size=67108864&max_ast_elements=0";

class HttpConnection final : public Connection {
 public:
  HttpConnection(std::shared_ptr<http::Client> client, const ConnectionOptions& options)
      : client_(std::move(client)), statement_timeout_(options.statement_timeout) {
    if (options.user.empty() && options.password.empty()) return;
    const std::string user = options.user.empty() ? "default" : options.user;
    headers_.add("Authorization", "Basic " + absl::Base64Escape(user + ":" + options.password));
  }

  Task<Result<std::string>> run_statement(std::string statement) override {
    const TimePoint start_time = get_boot_time();
    const bool is_large = statement.size() > kMaxOrdinaryStatementSize;
    http::ClientRequest request{
        .method = "POST",
        .target = is_large ? kUnlimitedTarget : "/",
        .headers = headers_,
        .body = {.bytes = Bytes(std::string(kOwnStatementPrefix) + statement)},
        .deadline = start_time + statement_timeout_};
    CO_ASSIGN_OR_RETURN(const http::ClientResponse response,
                        co_await client_->send(std::move(request)));
    log_event(LogLevel::debug, "clickhouse_statement", "seconds={:.4f} status={} {}",
              to_seconds(get_boot_time() - start_time), response.status, statement);
    const std::string_view output = absl::StripTrailingAsciiWhitespace(response.body.get_view());
    if (response.status == 200) co_return std::string(output);
    co_return make_error(ErrorCode::internal, "ClickHouse answered status={}: {}", response.status,
                         output.substr(0, kMaxReportedReplySize));
  }

  void close() override { client_->close(); }

 private:
  std::shared_ptr<http::Client> client_;
  Duration statement_timeout_;
  http::Headers headers_;
};

}  // namespace

Result<std::unique_ptr<Connection>> open_connection(IoThreads& threads,
                                                    const ConnectionOptions& options) {
  ASSIGN_OR_RETURN(auto client, http::Client::create(threads, {.origin = options.url}));
  return std::make_unique<HttpConnection>(std::move(client), options);
}

}  // namespace blobpool::clickhouse
