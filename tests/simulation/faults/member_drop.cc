#include "simulation/faults/member_drop.h"

#include <algorithm>
#include <regex>

#include "simulation/clients/client.h"

namespace blobpool::simulation {
namespace {

/// Adds `rule` to the stored rules of member `name`. If that is stopped, it runs only for this.
void add_follow_rule(SimulatedCluster& cluster, const std::string& name, const FollowRule& rule) {
  std::vector<FollowRule> rules =
      cluster.get_history().find_namespace(name)->states.back().follow_rules.current;
  if (std::ranges::contains(rules, rule)) return;
  rules.push_back(rule);
  const std::vector<Server*> running_servers = cluster.list_running_servers(name);
  for (Server* server : running_servers) {
    server->get_runtime().spawn([&cluster, server, rules]() -> Task<> {
      std::ignore = co_await Client(cluster, *server).set_follow_rules(rules);
    });
  }
  if (!running_servers.empty()) return;
  Server& server = cluster.start_server(
      *std::ranges::find(cluster.get_scenario().members, name, &MemberScenario::name));
  server.get_runtime().spawn([&cluster, &server, rules]() -> Task<> {
    while (!co_await Client(cluster, server).set_follow_rules(rules))
      co_await server.get_runtime().sleep_for(100ms);
    std::ignore = co_await server.member->release(5s);
    cluster.get_runtime().spawn([&cluster, &server]() -> Task<> {
      if (server.is_running()) cluster.kill_server(server);
      co_return;
    });
  });
}

}  // namespace

Task<Status> promote_with_relink(SimulatedCluster& cluster, Server& server,
                                 std::string old_writer) {
  static const std::regex kRefusal(
      R"(table=(\S+) part=(\S+), which member=(\S+) has retained after member=(\S+) dropped)");
  Client client(cluster, server);
  const Status status = co_await client.promote(std::move(old_writer), "*");
  std::smatch match;
  if (status || !std::regex_search(status.error().message, match, kRefusal)) co_return status;
  Write relink{{RelinkStep{match[3], {match[1], match[2]}}}};
  const auto relinked = co_await client.attempt_write(relink);
  if (relinked) cluster.get_recorder().record_probe("operator", "retained_replica_relinked");
  // A name with several contents cannot be relinked, which leaves the error's other remedy.
  if (has_error(relinked, ErrorCode::conflict))
    add_follow_rule(cluster, match[3], {match[4], match[1]});
  co_return status;
}

void follow_released_table(SimulatedCluster& cluster, const Error& refusal) {
  static const std::regex kRefusal(
      R"(member=(\S+) has parts of table=(\S+), whose writer is member=(\S+), and would not get)");
  std::smatch match;
  if (!std::regex_search(refusal.message, match, kRefusal)) return;
  const TableEntry* entry = cluster.get_history().table_catalogs.back().find_entry(match.str(2));
  if (entry == nullptr ||
      (!entry->writers.contains(match[3]) && !entry->former_writers.contains(match[3])))
    add_follow_rule(cluster, match[1], {match[3], match[2]});
}

Task<Status> drop_member_on(SimulatedCluster& cluster, Server& server, std::string name,
                            bool is_new_writer) {
  MemberDropOptions options{.names = {name}};
  if (is_new_writer) {
    options.new_writer = server.scenario.name;
    options.promote_member = [&](std::string old_writer, bool is_dry_run) -> Task<Status> {
      if (is_dry_run) co_return Status();
      co_return co_await promote_with_relink(cluster, server, std::move(old_writer));
    };
  }
  const auto result = std::make_shared<std::optional<Status>>();
  server.get_runtime().spawn([&server, options, result]() -> Task<> {
    const auto drop = [&]() -> Task<Status> {
      CO_ASSIGN_OR_RETURN(Maintenance* const maintenance,
                          co_await server.member->get_maintenance());
      CO_RETURN_IF_ERROR(co_await maintenance->drop_members(options));
      co_return Status();
    };
    *result = co_await drop();
  });
  while (!*result && server.is_running()) co_await cluster.get_runtime().sleep_for(100ms);
  const Status status =
      result->value_or(make_error(ErrorCode::outcome_unknown, "the process has died"));
  cluster.get_recorder().record_event("{} drops member={} is_new_writer={}: {}", server.get_name(),
                                      name, is_new_writer,
                                      status ? "ok" : format_as(status.error()));
  if (status) cluster.get_recorder().record_probe(server.get_name(), "member_dropped");
  co_return status;
}

}  // namespace blobpool::simulation
