// Follow rules, the catalog, table access, and the endpoint of the other members.

#include <fmt/ranges.h>

#include <atomic>
#include <boost/scope/scope_exit.hpp>

#include "api/catalog_documents.h"
#include "base/log.h"
#include "format/handover.h"
#include "http/message_reader.h"
#include "server/follow_rules.h"
#include "server/routes/routes.h"

namespace blobpool::server {
namespace {

// A message is read before it is authenticated. The largest is a deduplication lookup.
constexpr std::uint64_t kMaxPeerMessageSize = 4 * kMiB;

http::ServerResponse make_rules_response(const std::vector<FollowRule>& rules) {
  return make_json_response(json::value_from(api::FollowListDocument{format_follow_rules(rules)}));
}

Task<ApiResult> list_follow_rules(const ApiRequest& request) {
  co_return make_rules_response((co_await request.member.get_status()).follow_rules);
}

/// PUT replaces the rules, POST adds to them and DELETE removes from them.
Task<ApiResult> change_follow_rules(const ApiRequest& request, std::atomic<bool>& is_changing) {
  CO_ASSIGN_OR_RETURN(const auto body, co_await request.read_document<api::FollowListDocument>());
  CO_ASSIGN_OR_RETURN(const std::vector<FollowRule> operands, parse_follow_rules(body.follows));
  if (is_changing.exchange(true)) {
    co_return make_error(ErrorCode::overloaded, "another change of the follow rules is pending");
  }
  const boost::scope::scope_exit end_change([&] { is_changing = false; });

  std::vector<FollowRule> rules;
  // Only a live member has loaded its stored rules.
  CO_RETURN_IF_ERROR(co_await request.member.wait_until_live(0s));
  if (request.message.method != "PUT") rules = (co_await request.member.get_status()).follow_rules;
  const std::size_t previous_count = rules.size();
  for (const FollowRule& operand : operands) {
    const bool was_present = std::erase(rules, operand) > 0;
    if (request.message.method != "DELETE") {
      rules.push_back(operand);
    } else if (!was_present) {
      co_return make_error(ErrorCode::not_found, "the member has no rule {}; its rules are {}",
                           format_follow_rules({operand}), format_follow_rules(rules));
    }
  }
  if (rules.size() > previous_count) CO_RETURN_IF_ERROR(check_follow_rule_count(rules.size()));
  CO_RETURN_IF_ERROR(co_await request.member.set_follow_rules(rules));
  log_event(LogLevel::info, "follow_rules_changed", "rules={}", format_follow_rules(rules));
  co_return make_rules_response(rules);
}

Task<ApiResult> get_table_access(const ApiRequest& request) {
  const std::string& table = request.variables.at("table");
  if (const std::string position = request.get_parameter("min_position"); !position.empty()) {
    CO_RETURN_IF_ERROR(
        co_await request.member.list_parts(table, {.min_position = position, .limit = 1}));
  }
  CO_ASSIGN_OR_RETURN(const TableAccess access, co_await request.member.get_table_access(table));
  co_return make_json_response({{"writer", access.writer}, {"is_writable", access.is_writable}});
}

std::string get_kind_name(TableKind kind) {
  if (kind == TableKind::shared) return "shared";
  return kind == TableKind::exclusive ? "exclusive" : "local";
}

Task<ApiResult> list_catalog(const ApiRequest& request) {
  const std::string pattern = request.get_parameter("table");
  CO_ASSIGN_OR_RETURN(const auto tables, co_await request.member.list_catalog());
  api::CatalogDocument catalog;
  for (const CatalogTable& table : tables) {
    if (!pattern.empty() && !matches_table_pattern(pattern, table.name)) continue;
    catalog.tables.push_back({table.name,
                              get_kind_name(table.kind),
                              table.writers,
                              table.epoch,
                              {},
                              table.is_ambiguous});
    for (const TableMove& move : table.pending_moves)
      catalog.tables.back().pending_moves.push_back({move.old_writers, move.new_writer});
  }
  co_return make_json_response(json::value_from(catalog));
}

Task<ApiResult> answer_peer(const ApiRequest& request) {
  // Otherwise a client without a token could hold the memory of all large headers.
  if (get_header_memory_size(request.message.target, request.message.headers) >=
      http::kLargeHeaderSize) {
    co_return make_error(ErrorCode::too_large, "a peer message's header exceeds max_size={} bytes",
                         http::kLargeHeaderSize);
  }
  CO_ASSIGN_OR_RETURN(Bytes message, co_await request.read_body(kMaxPeerMessageSize));
  CO_ASSIGN_OR_RETURN(Bytes reply, co_await request.member.handle_peer_message(std::move(message)));
  co_return make_response("application/octet-stream", std::move(reply));
}

}  // namespace

void add_replication_routes(Router& router) {
  router.add_route({"GET", "/v1/follows", list_follow_rules});
  router.add_route({"GET", "/v1/catalog", list_catalog, {"table"}});
  router.add_route({"GET", "/v1/tables/{table}/access", get_table_access, {"min_position"}});
  const auto is_changing = std::make_shared<std::atomic<bool>>(false);
  for (const char* method : {"PUT", "POST", "DELETE"}) {
    router.add_route({method, "/v1/follows", [is_changing](const ApiRequest& request) {
                        return change_follow_rules(request, *is_changing);
                      }});
  }
  router.add_route(
      {.method = "POST", .pattern = "/_peer", .handler = answer_peer, .is_public = true});
}

}  // namespace blobpool::server
