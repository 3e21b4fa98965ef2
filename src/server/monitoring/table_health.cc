#include "server/monitoring/table_health.h"

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <set>

#include "base/await_all.h"
#include "server/monitoring/health.h"
#include "server/pool_documents.h"

namespace blobpool::server {
namespace {

constexpr std::string_view kQueryPrefix = "tables ";

/// Selects the tables in `names`, or else the `limit` worst unhealthy ones that contain `search`.
struct TableQuery {
  std::string search;
  std::uint64_t limit = 0;
  std::optional<std::set<std::string>> names;
};
BOOST_DESCRIBE_STRUCT(TableQuery, (), (search, limit, names))

struct TableReply : api::MemberTablesDocument {
  std::vector<MemberTable> tables;
};
BOOST_DESCRIBE_STRUCT(TableReply, (api::MemberTablesDocument), (tables))

struct Peer {
  std::string address;
  TableReply reply;
};

Task<Result<TableReply>> run_query(Readiness host, TableQuery query) {
  TableReply reply{{.name = (co_await host.member.get_status()).name}};
  CO_ASSIGN_OR_RETURN(reply.tables, co_await list_member_tables(host));
  for (const MemberTable& table : reply.tables) {
    ++reply.table_counts_by_state[table.state];
    reply.max_lag_seconds = std::max(reply.max_lag_seconds, table.lag_seconds);
  }
  std::erase_if(reply.tables, [&](const MemberTable& table) {
    return query.names ? !query.names->contains(table.name)
                       : is_healthy(table) || !table.name.contains(query.search);
  });
  keep_worst_tables(reply.tables, query.limit);
  co_return reply;
}

Task<Result<TableReply>> send_query(Readiness host, const Peer& peer, const TableQuery& query) {
  const MemberStatus own_status = co_await host.member.get_status();
  if (peer.reply.name == own_status.name && own_status.state != MemberState::standby)
    co_return co_await run_query(host, query);
  if (peer.address.empty()) co_return make_error(ErrorCode::unsupported, "it has no address");
  Bytes request(std::string(kQueryPrefix) + json::serialize(json::value_from(query)));
  CO_ASSIGN_OR_RETURN(const Bytes text, co_await host.member.call_peer_host(
                                            peer.address, std::move(request), kPeerStatusTimeout));
  CO_ASSIGN_OR_RETURN(TableReply reply, api::parse_document<TableReply>(text.get_view()));
  if (reply.name == peer.reply.name) co_return reply;
  co_return make_error(ErrorCode::conflict, "the address belongs to member={}", reply.name);
}

/// Skips the peers that already have an error.
Task<std::vector<Peer>> ask_peers(Readiness host, std::vector<Peer> peers, TableQuery query) {
  const auto ask_peer = [&](Peer peer) -> Task<Peer> {
    if (peer.reply.error) co_return peer;
    Result<TableReply> reply = co_await send_query(host, peer, query);
    peer.reply = reply ? *std::move(reply)
                       : TableReply{{.name = peer.reply.name, .error = reply.error().message}};
    co_return peer;
  };
  co_return co_await await_all(peers | std::views::transform(ask_peer) |
                               std::ranges::to<std::vector>());
}

Task<Result<std::vector<Peer>>> list_peers(Member& member) {
  CO_ASSIGN_OR_RETURN(Maintenance* const maintenance, co_await member.get_maintenance());
  CO_ASSIGN_OR_RETURN(auto members, co_await maintenance->list_members());
  std::vector<Peer> peers;
  for (const api::MemberDocument& document : describe_members(std::move(members))) {
    TableReply& reply = peers.emplace_back(document.address).reply;
    reply.name = document.name;
    if (document.state != "live") reply.error = "it has no lease";
  }
  co_return peers;
}

/// Returns a healthy condition unless writes to `table` fail, or may fail, on every member.
api::TableCondition describe_catalog_entry(const CatalogTable& table,
                                           const std::map<std::string, std::string>& errors) {
  if (table.is_ambiguous) return {"ambiguous", 0, "no member writes it until one is selected"};
  if (!table.pending_moves.empty())
    return {"moving", 0, "its handover to " + table.pending_moves[0].new_writer + " is pending"};
  const auto has_error = [&](const std::string& writer) { return errors.contains(writer); };
  if (table.writers.empty() || !std::ranges::all_of(table.writers, has_error)) return {"empty"};
  const std::string& writer = table.writers.front();
  return {"no_writer", 0, fmt::format("{} does not serve it: {}", writer, errors.at(writer))};
}

/// Returns the tables that contain `search`, in the worst condition that any reply gives them.
std::vector<MemberTable> rank_tables(const std::vector<CatalogTable>& catalog,
                                     const std::vector<Peer>& peers, std::string_view search) {
  std::map<std::string, std::string> errors;
  std::map<std::string_view, const MemberTable*> worst_copies;
  for (const Peer& peer : peers) {
    if (peer.reply.error) errors.emplace(peer.reply.name, *peer.reply.error);
    for (const MemberTable& copy : peer.reply.tables) {
      const MemberTable*& worst = worst_copies[copy.name];
      if (worst == nullptr || is_worse(copy, *worst)) worst = &copy;
    }
  }
  std::vector<MemberTable> tables;
  for (const CatalogTable& entry : catalog) {
    if (entry.kind == TableKind::local || !is_user_table(entry.name)) continue;
    if (!entry.name.contains(search)) continue;
    api::TableCondition condition = describe_catalog_entry(entry, errors);
    const auto copy = worst_copies.find(entry.name);
    if (copy != worst_copies.end() && is_worse(*copy->second, condition))
      condition = static_cast<const api::TableCondition&>(*copy->second);
    tables.push_back({std::move(condition), entry.name, entry.writers});
  }
  return tables;
}

api::TableHealthDocument describe_table(MemberTable table, const std::vector<Peer>& peers) {
  api::TableHealthDocument document{table, table.name, table.writers};
  for (const Peer& peer : peers) {
    const auto copy = std::ranges::find(peer.reply.tables, table.name, &MemberTable::name);
    if (copy == peer.reply.tables.end()) continue;
    if (document.copies.empty() || std::ranges::contains(table.writers, peer.reply.name)) {
      document.part_count = copy->part_count;
      document.bytes = copy->bytes;
    }
    document.copies.push_back({*copy, peer.reply.name});
    document.lag_seconds = std::max(document.lag_seconds, copy->lag_seconds);
  }
  std::ranges::stable_sort(document.copies, is_worse);
  if (is_healthy(document) && !document.copies.empty()) document.state = "healthy";
  return document;
}

}  // namespace

Task<Result<api::TableHealthListDocument>> read_table_health(Readiness host, std::string search,
                                                             std::uint64_t limit) {
  CO_ASSIGN_OR_RETURN(std::vector<CatalogTable> catalog, co_await host.member.list_catalog());
  CO_ASSIGN_OR_RETURN(std::vector<Peer> peers, co_await list_peers(host.member));
  // The first round finds the tables to show, and the second gets them from every member.
  peers = co_await ask_peers(host, std::move(peers), {search, limit});
  std::vector<MemberTable> tables = rank_tables(catalog, peers, search);
  api::TableHealthListDocument list{.table_count = tables.size()};
  keep_worst_tables(tables, limit);
  const std::set names(std::from_range, tables | std::views::transform(&MemberTable::name));
  peers = co_await ask_peers(host, std::move(peers), {.limit = limit, .names = names});
  std::erase_if(catalog, [&](const CatalogTable& entry) { return !names.contains(entry.name); });
  for (MemberTable& table : rank_tables(catalog, peers, search))
    list.tables.push_back(describe_table(std::move(table), peers));
  std::ranges::stable_sort(list.tables, is_worse);
  for (const Peer& peer : peers)
    list.members.push_back(static_cast<const api::MemberTablesDocument&>(peer.reply));
  co_return list;
}

bool is_table_query(const Bytes& request) { return request.get_view().starts_with(kQueryPrefix); }

Task<Result<Bytes>> answer_table_query(Readiness host, Bytes request) {
  CO_ASSIGN_OR_RETURN(TableQuery query, api::parse_document<TableQuery>(
                                            request.get_view().substr(kQueryPrefix.size())));
  CO_ASSIGN_OR_RETURN(const TableReply reply, co_await run_query(host, std::move(query)));
  co_return Bytes(json::serialize(json::value_from(reply)));
}

}  // namespace blobpool::server
