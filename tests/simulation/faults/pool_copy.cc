#include "simulation/faults/pool_copy.h"

namespace blobpool::simulation {
namespace {

constexpr const char* kCopyLocation = "s3://bucket/copy";

}  // namespace

PoolCopy::PoolCopy(SimulatedCluster& cluster)
    : bucket_(cluster.get_bucket().get_runtime(), cluster.get_scenario().bucket) {
  cluster.get_recorder().record_probe("operator", "pool_copied");
  for (const std::string& key : cluster.get_bucket().list_keys()) {
    bucket_.put_body(key, cluster.get_bucket().find_body(key).value());
  }
  Network& network = cluster.get_network();
  for (const MemberScenario& member : cluster.get_scenario().members) {
    Process& process = cluster.add_process();
    Runtime& runtime = process.get_runtime();
    const std::string address = network.find_free_address();
    CopiedServer& server =
        servers_.emplace_back(process, emulator::SimulatedStore(runtime, bucket_, member.name),
                              Network::Transport(network, runtime, address, kCopyLocation));
    server.member = create_member({runtime, server.store, server.transport, kCopyLocation, "",
                                   cluster.get_scenario().tuning},
                                  {.name = member.name,
                                   .advertised_url = address,
                                   .follow_rules = member.follow_rules,
                                   .is_gc_enabled = false})
                        .value();
    network.add_listener(address, {&runtime, server.member.get(), kCopyLocation});
  }
}

void PoolCopy::stop() {
  for (CopiedServer& server : servers_) server.process.stop();
}

}  // namespace blobpool::simulation
