#include "blobpool/maintenance.h"
#include "maintenance/collector.h"
#include "maintenance/member_client.h"
#include "member/command_store.h"
#include "member/http_peer_transport.h"
#include "replication/peer/batch_status.h"

namespace blobpool {
namespace {

/// A collector that works only on request, with its own threads.
struct HostedCollector {
  ~HostedCollector() {
    if (host) host->stop();
  }

  std::unique_ptr<Host> host;
  std::unique_ptr<CommandStore> store;
  std::unique_ptr<Pool> pool;
  std::unique_ptr<HttpPeerTransport> peer_transport;
  std::unique_ptr<PeerChannel> channel;
  std::unique_ptr<MemberClient> members;
  std::unique_ptr<Collector> collector;
};

}  // namespace

Result<std::shared_ptr<Maintenance>> Maintenance::open(const StoreOptions& store_options) {
  const auto hosted = std::make_shared<HostedCollector>();
  ASSIGN_OR_RETURN(hosted->host, Host::create(store_options));
  RETURN_IF_ERROR(hosted->host->run([&]() -> Task<Status> {
    Runtime& runtime = hosted->host->get_runtime();
    hosted->store = std::make_unique<CommandStore>(*hosted->host);
    CO_ASSIGN_OR_RETURN(
        hosted->pool, co_await hosted->store->open_pool(runtime.get_time() + kCommandOpenTimeout));
    hosted->peer_transport =
        std::make_unique<HttpPeerTransport>(hosted->host->get_io_threads(), "");
    hosted->channel = std::make_unique<PeerChannel>(*hosted->pool, *hosted->peer_transport);
    hosted->pool->set_batch_status_client(
        make_batch_status_client(runtime, *hosted->channel, nullptr));
    hosted->members = std::make_unique<MemberClient>(runtime, *hosted->channel, 0);
    hosted->collector = Collector::create(*hosted->pool, *hosted->members, {.is_enabled = false});
    co_return Status();
  }));
  return std::shared_ptr<Maintenance>(hosted, hosted->collector.get());
}

}  // namespace blobpool
