// Member::open(): a MemberCore with its own threads, S3 client and peer connections.

#include "blobpool/names.h"
#include "member/host.h"
#include "member/http_peer_transport.h"
#include "member/member_core.h"
#include "member/state_lock.h"

namespace blobpool {
namespace {

/// A base class, so that it is constructed before the core and destroyed after it.
struct MemberResources {
  StateLock lock;
  std::unique_ptr<Host> host;
  std::unique_ptr<HttpPeerTransport> peer_transport;
};

class HostedMember final : private MemberResources, public MemberCore {
 public:
  HostedMember(MemberResources resources, const MemberOptions& options)
      : MemberResources(std::move(resources)),
        MemberCore({host->get_runtime(), host->get_store(), *peer_transport,
                    host->get_store().get_location(), lock.identity},
                   options) {}

  ~HostedMember() override {
    asio::post(host->get_runtime().get_executor(), [this] {
      host->get_runtime().stop();
      peer_transport->close();
    });
    host->stop();
  }
};

}  // namespace

Result<std::unique_ptr<Member>> Member::open(const StoreOptions& store_options,
                                             const MemberOptions& options) {
  RETURN_IF_ERROR(check_member_options(options));
  if (options.takeover_timeout && options.advertised_url.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "takeover_timeout requires an advertised address, at which the holder "
                      "reaches this process");
  }
  MemberResources resources;
  ASSIGN_OR_RETURN(resources.host, Host::create(store_options));
  if (!options.state_directory.empty()) {
    ASSIGN_OR_RETURN(resources.lock, StateLock::acquire(options.state_directory));
  }
  Host& host = *resources.host;
  resources.peer_transport =
      std::make_unique<HttpPeerTransport>(host.get_io_threads(), options.peer_ca_file);
  return host.run([&]() -> Task<Result<std::unique_ptr<Member>>> {
    co_return std::make_unique<HostedMember>(std::move(resources), options);
  });
}

}  // namespace blobpool
