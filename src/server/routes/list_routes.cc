// Lists of tables, parts, files and changes.

#include <absl/strings/numbers.h>

#include <boost/json/serialize.hpp>

#include "server/routes/routes.h"

namespace blobpool::server {
namespace {

// Below the idle timeout of common proxies.
constexpr double kDefaultPollSeconds = 25;
constexpr double kMaxPollSeconds = 300;
constexpr Duration kClientCheckInterval = 2s;
constexpr std::uint64_t kMaxBufferedListSize = 256 * kKiB;
// A shorter listing never waits for memory.
constexpr std::uint64_t kMaxUnreservedListSize = 8 * kKiB;
// The records, the entries and the text of one page.
constexpr std::uint64_t kListMemorySize = 3 * kMiB;

Result<ListOptions> parse_list_options(const ApiRequest& request) {
  ListOptions options{.min_position = request.get_parameter("min_position"),
                      .prefix = request.get_parameter("prefix"),
                      .start_after = request.get_parameter("start_after"),
                      .snapshot = request.get_parameter("snapshot")};
  ASSIGN_OR_RETURN(options.limit, request.get_number("limit", options.limit));
  if (options.limit == 0) return make_error(ErrorCode::invalid_argument, "limit=0 is below 1");
  return options;
}

/// A page that has reached the limit says where the next one starts.
template <typename Document, typename Entry>
http::ServerResponse make_page_response(const Document& list, const std::vector<Entry>& entries,
                                        const ListOptions& options) {
  json::value page = json::value_from(list);
  if (entries.size() == options.limit) page.as_object()["next_start_after"] = entries.back().name;
  return make_json_response(page);
}

api::PartDocument describe_part(const PartInfo& part) {
  return {part.name, part.byte_count, part.content_hash.to_hex()};
}

std::vector<api::ChangeDocument> describe_changes(const std::vector<PartChange>& changes) {
  std::vector<api::ChangeDocument> documents;
  for (const auto& [table, part] : changes) {
    documents.push_back({table, part.name, part.byte_count, part.content_hash.to_hex()});
  }
  return documents;
}

Task<ApiResult> list_tables(const ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(const ListOptions options, parse_list_options(request));
  CO_ASSIGN_OR_RETURN(const auto tables, co_await request.member.list_tables(options));
  api::TableListDocument list;
  for (const TableInfo& table : tables) {
    list.tables.push_back({table.name, table.part_count, table.byte_count});
  }
  co_return make_page_response(list, tables, options);
}

/// Serializes a PartListDocument page by page.
class PartListStream final : public ByteSource {
 public:
  PartListStream(std::shared_ptr<PartListing> listing, std::size_t limit)
      : listing_(std::move(listing)), limit_(limit) {}

  Task<Result<Bytes>> read_next() override {
    if (!listing_) co_return Bytes();
    CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> parts, co_await listing_->read_parts());
    std::string text = part_count_ == 0 ? R"({"parts":[)" : "";
    for (const PartInfo& part : parts) {
      if (part_count_++ > 0) text += ',';
      text += json::serialize(
          json::value_from(api::ListedPartDocument{describe_part(part), part.is_conflicted}));
    }
    if (!parts.empty()) {
      last_name_ = parts.back().name;
      co_return Bytes(std::move(text));
    }
    listing_.reset();
    text += part_count_ == limit_
                ? R"(],"next_start_after":)" + json::serialize(json::value(last_name_))
                : "]";
    co_return Bytes(text + "}\n");
  }

 private:
  std::shared_ptr<PartListing> listing_;
  std::size_t limit_;
  std::size_t part_count_ = 0;
  std::string last_name_;
};

Task<ApiResult> list_parts(const ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(const ListOptions options, parse_list_options(request));
  CO_ASSIGN_OR_RETURN(auto listing,
                      co_await request.member.open_listing(request.variables.at("table"), options));
  const auto stream = std::make_shared<PartListStream>(std::move(listing), options.limit);
  http::ServerResponse response = make_response("application/json", {});
  // Up to this size, an error has a status code instead of breaking the connection.
  while (response.body.bytes.size() < kMaxBufferedListSize) {
    CO_ASSIGN_OR_RETURN(Bytes text, co_await stream->read_next());
    if (text.empty()) co_return response;
    response.body.bytes.append(std::move(text));
    if (response.body.bytes.size() > kMaxUnreservedListSize) {
      CO_RETURN_IF_ERROR(co_await request.message.reserve_reply_memory(kListMemorySize));
    }
  }
  response.body.stream = stream;
  co_return response;
}

Task<ApiResult> list_files(const ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto reader, co_await request.open_part());
  api::PartDetailDocument part{describe_part(reader->get_info())};
  for (FileInfo& file : reader->list_files())
    part.files.push_back({std::move(file.path), file.size});
  co_return make_json_response(json::value_from(part));
}

/// Waits in short calls, so that the member keeps no waiter for a client that has disconnected.
Task<Result<ChangeList>> poll_changes(const ApiRequest& request, Duration timeout) {
  std::string position = request.get_parameter("after");
  for (Duration remaining = position.empty() ? 0s : timeout;; remaining -= kClientCheckInterval) {
    CO_ASSIGN_OR_RETURN(
        ChangeList changes,
        co_await request.member.read_changes(position, std::min(remaining, kClientCheckInterval)));
    if (!changes.transactions.empty() || remaining <= kClientCheckInterval ||
        request.message.is_client_gone()) {
      co_return changes;
    }
    position = changes.position;
  }
}

Task<ApiResult> list_changes(const ApiRequest& request) {
  double timeout_seconds = kDefaultPollSeconds;
  if (const auto text = request.target.find_parameter("timeout")) {
    const bool is_valid = absl::SimpleAtod(*text, &timeout_seconds) && timeout_seconds >= 0 &&
                          timeout_seconds <= kMaxPollSeconds;
    if (!is_valid) {
      co_return make_error(ErrorCode::invalid_argument,
                           "timeout={:?} is not a number of seconds from 0 to {}", *text,
                           kMaxPollSeconds);
    }
  }
  CO_ASSIGN_OR_RETURN(const ChangeList changes,
                      co_await poll_changes(request, from_seconds(timeout_seconds)));
  api::ChangeListDocument list{.position = changes.position};
  for (const CommittedTransaction& transaction : changes.transactions) {
    list.transactions.push_back({transaction.position, describe_changes(transaction.drops),
                                 describe_changes(transaction.inserts)});
  }
  co_return make_json_response(json::value_from(list));
}

}  // namespace

void add_list_routes(Router& router) {
  const std::vector<std::string> list_parameters{"min_position", "prefix", "start_after", "limit",
                                                 "snapshot"};
  router.add_route({"GET", "/v1/tables", list_tables, list_parameters});
  router.add_route({"GET", "/v1/tables/{table}/parts", list_parts, list_parameters});
  router.add_route({"GET",
                    "/v1/tables/{table}/parts/{part}",
                    list_files,
                    {"min_position", "origin", "snapshot"}});
  router.add_route({"GET", "/v1/changes", list_changes, {"after", "timeout"}});
}

}  // namespace blobpool::server
