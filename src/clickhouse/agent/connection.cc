#include "clickhouse/agent/connection.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <regex>

#include "base/clock.h"
#include "base/errors.h"
#include "base/log.h"
#include "base/units.h"

namespace blobpool::clickhouse {
namespace {

constexpr std::size_t kMaxReportedReplySize = 500;
// A wide table's definition can exceed the parser's default limits, but a smaller one cannot.
constexpr std::size_t kMaxOrdinaryStatementSize = 50'000;
// Otherwise ClickHouse streams a large result, and breaks the connection after a late error.
// It creates a temporary file for each statement unless `buffer_size` exceeds 1 MiB.
constexpr std::string_view kTarget = "/?wait_end_of_query=1&buffer_size=2097152";
constexpr std::string_view kUnlimitedSizeParameters = "&max_query_size=67108864&max_ast_elements=0";
constexpr std::string_view kUnlimitedConcurrencyParameters =
    "&max_concurrent_queries_for_all_users=0&max_concurrent_queries_for_user=0";
/// Starts the message of each error that ClickHouse has reported. The code and a space follow.
constexpr std::string_view kServerErrorPrefix = "ClickHouse answered exception_code=";

// The user's profile must not truncate or reformat a listing, or answer it from a cache.
constexpr std::string_view kListingSettings =
    " SETTINGS limit = 0, offset = 0, use_query_cache = 0, max_result_rows = 0, "
    "max_result_bytes = 0, max_rows_to_read = 0, max_bytes_to_read = 0, max_rows_in_set = 0, "
    "max_bytes_in_set = 0, max_rows_in_distinct = 0, max_bytes_in_distinct = 0, "
    "max_rows_to_group_by = 0, timeout_overflow_mode = 'throw', prefer_column_name_to_alias = 0, "
    "empty_result_for_aggregation_by_empty_set = 0, output_format_tsv_crlf_end_of_line = 0, "
    "output_format_parallel_formatting = 0";

bool is_listing(std::string_view statement) {
  return statement.starts_with("SELECT") || statement.starts_with("WITH") ||
         statement.starts_with("KILL");
}

/// Returns the setting with which ClickHouse's `error` says it would accept a definition, if any.
std::string find_required_setting(const std::string& error) {
  static const std::regex kSetting("allow_(experimental|suspicious)_[a-z0-9_]+");
  std::smatch match;
  return std::regex_search(error, match, kSetting) ? match.str() : "";
}

/// Masks the string literals of the definition in `statement`, which `reply` can quote.
std::string mask_literals(std::string_view reply, std::string_view statement) {
  std::vector<std::pair<std::string, std::string_view>> replacements;
  for (const std::string_view text : absl::StrSplit(
           statement.substr(describe_statement(statement).size()), '\'', absl::SkipEmpty()))
    replacements.emplace_back(absl::StrCat("'", text, "'"), "'[HIDDEN]'");
  return absl::StrReplaceAll(reply, replacements);
}

class HttpConnection final : public Connection {
 public:
  HttpConnection(std::shared_ptr<http::Client> client, const ConnectionOptions& options)
      : client_(std::move(client)), statement_timeout_(options.statement_timeout) {
    if (options.user.empty() && options.password.empty()) return;
    const std::string user = options.user.empty() ? "default" : options.user;
    headers_.add("Authorization", "Basic " + absl::Base64Escape(user + ":" + options.password));
  }

  Task<Result<std::string>> run_statement(std::string statement) override {
    if (is_listing(statement)) {
      Result<std::string> output = co_await send_statement(statement, kListingSettings);
      // A constraint of the profile can forbid those settings.
      if (!has_server_error(output, ServerError::setting_constraint_violation)) co_return output;
    }
    if (statement.starts_with("SYSTEM DROP")) {
      Result<std::string> output = co_await send_statement(statement, "");
      if (!has_server_error(output, ServerError::too_many_simultaneous_queries)) co_return output;
      // The queries that have reached the limit can be waiting for this statement.
      co_return co_await send_statement(statement, "", kUnlimitedConcurrencyParameters);
    }
    // The writer's client can have enabled settings that the agent's profile lacks.
    const bool has_definition = statement.starts_with("ATTACH") || statement.starts_with("ALTER");
    for (std::string settings;;) {
      Result<std::string> output = co_await send_statement(statement, settings);
      const std::string name =
          has_definition && !output ? find_required_setting(output.error().message) : "";
      if (name.empty() || settings.contains(name)) co_return output;
      absl::StrAppend(&settings, settings.empty() ? "\nSETTINGS " : ", ", name, " = 1");
    }
  }

  Task<Result<std::string>> send_statement(std::string statement, std::string_view settings,
                                           std::string_view parameters = "") {
    const TimePoint start_time = get_boot_time();
    const bool is_large = statement.size() > kMaxOrdinaryStatementSize;
    http::ClientRequest request{
        .method = "POST",
        .target = absl::StrCat(kTarget, is_large ? kUnlimitedSizeParameters : parameters),
        .headers = headers_,
        .body = {.bytes = Bytes(absl::StrCat(kOwnStatementPrefix, statement, settings))},
        .deadline = start_time + statement_timeout_};
    CO_ASSIGN_OR_RETURN(const http::ClientResponse response,
                        co_await client_->send(std::move(request)));
    log_event(LogLevel::debug, "clickhouse_statement", "seconds={:.4f} status={} {}",
              to_seconds(get_boot_time() - start_time), response.status,
              describe_statement(statement));
    // A final tab precedes an empty field.
    const std::string_view body = response.body.get_view();
    const std::string_view output = body.substr(0, body.find_last_not_of("\r\n") + 1);
    // With send_progress_in_http_headers, the status is 200 even after an exception.
    const auto exception_code = response.headers.find("X-ClickHouse-Exception-Code");
    if (response.status == 200 && !exception_code) co_return std::string(output);
    co_return make_error(ErrorCode::internal, "{}{} status={}: {}", kServerErrorPrefix,
                         exception_code.value_or("none"), response.status,
                         mask_literals(output, statement).substr(0, kMaxReportedReplySize));
  }

  void close() override { client_->close(); }

 private:
  std::shared_ptr<http::Client> client_;
  Duration statement_timeout_;
  http::Headers headers_;
};

}  // namespace

bool is_server_error(const Error& error, ServerError code) {
  return error.message.starts_with(
      fmt::format("{}{} ", kServerErrorPrefix, std::to_underlying(code)));
}

std::string_view describe_statement(std::string_view statement) {
  return statement.substr(0, std::min(statement.find(" UUID '"), statement.find(" MODIFY QUERY ")));
}

Result<std::unique_ptr<Connection>> open_connection(IoThreads& threads,
                                                    const ConnectionOptions& options) {
  ASSIGN_OR_RETURN(auto client, http::Client::create(threads, {.origin = options.url}));
  return std::make_unique<HttpConnection>(std::move(client), options);
}

}  // namespace blobpool::clickhouse
