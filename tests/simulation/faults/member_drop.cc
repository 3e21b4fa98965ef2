#include "simulation/faults/member_drop.h"

#include "simulation/clients/client.h"

namespace blobpool::simulation {

Task<Status> drop_member_on(SimulatedCluster& cluster, Server& server, std::string name,
                            bool is_new_writer) {
  MemberDropOptions options{.names = {name}};
  if (is_new_writer) {
    options.new_writer = server.scenario.name;
    options.promote_member = [&](std::string old_writer, bool is_dry_run) -> Task<Status> {
      if (is_dry_run) co_return Status();
      co_return co_await Client(cluster, server).promote(std::move(old_writer), "*");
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
