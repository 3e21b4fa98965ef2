#include "emulator/peers/peer_clients.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

#include "base/hashing.h"
#include "emulator/server/state.h"

namespace blobpool::emulator {
namespace {

// Each stalled request holds a connection.
constexpr std::size_t kMaxConnectionCount = 65536;
// A batch delete releases 1,000 bodies at once.
constexpr std::size_t kMaxReleaseConnectionCount = 8;
constexpr int kMaxReleaseAttemptCount = 120;

}  // namespace

PeerClients::PeerClients(IoThreads& threads, std::string_view secret_key)
    : threads_(threads),
      authorization_("Bearer " + compute_hash(fmt::format("peer {}", secret_key)).to_hex()) {}

bool PeerClients::is_authorized(const http::Headers& headers) const {
  return are_secrets_equal(headers.find("Authorization").value_or(""), authorization_);
}

Task<Result<http::ClientResponse>> PeerClients::send_request(std::string address,
                                                             http::ClientRequest request) {
  CO_ASSIGN_OR_RETURN(const auto client, get_client(address, request.method == "DELETE"));
  request.headers.add("Authorization", authorization_);
  CO_ASSIGN_OR_RETURN(auto response, co_await client->send_streaming(std::move(request)));
  if (response.status == 200) co_return response;
  co_return make_error(ErrorCode::internal, "peer={} replied with status={}", address,
                       response.status);
}

void PeerClients::release_resource(std::string address, std::string target) {
  auto send_release = [this, address = std::move(address), target = std::move(target)]() -> Task<> {
    SystemTimer timer;
    for (int attempt_count = 0; attempt_count < kMaxReleaseAttemptCount; ++attempt_count) {
      if (co_await send_request(address, {"DELETE", target})) break;
      co_await timer.sleep_for(1s);
    }
  };
  asio::co_spawn(threads_.get_next_executor(), std::move(send_release), asio::detached);
}

Result<std::shared_ptr<http::Client>> PeerClients::get_client(const std::string& address,
                                                              bool is_release) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<http::Client>& client = clients_[{address, is_release}];
  if (client) return client;
  const http::ClientOptions options{
      .origin = "http://" + address,
      .max_connection_count = is_release ? kMaxReleaseConnectionCount : kMaxConnectionCount};
  ASSIGN_OR_RETURN(client, http::Client::create(threads_, options));
  return client;
}

}  // namespace blobpool::emulator
