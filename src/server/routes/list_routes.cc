// Lists of tables, parts, files and changes.

#include <absl/strings/numbers.h>

#include "server/routes/routes.h"

namespace blobpool::server {
namespace {

// Below the idle timeout of common proxies.
constexpr double kDefaultPollSeconds = 25;
constexpr double kMaxPollSeconds = 300;

Result<ListOptions> parse_list_options(const ApiRequest& request) {
  ListOptions options{.min_position = request.get_parameter("min_position"),
                      .prefix = request.get_parameter("prefix"),
                      .start_after = request.get_parameter("start_after")};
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

Task<ApiResult> list_parts(const ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(const ListOptions options, parse_list_options(request));
  CO_ASSIGN_OR_RETURN(const auto parts,
                      co_await request.member.list_parts(request.variables.at("table"), options));
  api::PartListDocument list;
  for (const PartInfo& part : parts)
    list.parts.push_back({describe_part(part), part.is_conflicted});
  co_return make_page_response(list, parts, options);
}

Task<ApiResult> list_files(const ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto reader, co_await request.open_part());
  api::PartDetailDocument part{describe_part(reader->get_info())};
  for (FileInfo& file : reader->list_files())
    part.files.push_back({std::move(file.path), file.size});
  co_return make_json_response(json::value_from(part));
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
                      co_await request.member.read_changes(request.get_parameter("after"),
                                                           from_seconds(timeout_seconds)));
  api::ChangeListDocument list{.position = changes.position};
  for (const CommittedTransaction& transaction : changes.transactions) {
    list.transactions.push_back({transaction.position, describe_changes(transaction.drops),
                                 describe_changes(transaction.inserts)});
  }
  co_return make_json_response(json::value_from(list));
}

}  // namespace

void add_list_routes(Router& router) {
  router.add_route({"GET", "/v1/tables", list_tables});
  router.add_route({"GET", "/v1/tables/{table}/parts", list_parts});
  router.add_route({"GET", "/v1/tables/{table}/parts/{part}", list_files});
  router.add_route({"GET", "/v1/changes", list_changes});
}

}  // namespace blobpool::server
