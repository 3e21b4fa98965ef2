#include "http/server.h"

#include <poll.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_future.hpp>
#include <condition_variable>
#include <future>
#include <mutex>

#include "base/clock.h"
#include "base/errors.h"
#include "base/log.h"
#include "http/server_session.h"

namespace blobpool::http {
namespace {

constexpr auto kAsTuple = asio::as_tuple(asio::use_awaitable);

// Connections beyond the limit plus this many are closed without a reply.
constexpr std::size_t kMaxExcessCount = 1024;
// Of those, this many can be connections whose client has left while their request waits.
constexpr std::size_t kMaxAbandonedCount = 768;
constexpr Duration kMinAbandonedScanInterval = 50ms;
// An accept fails at once for as long as the process has no free file descriptor.
constexpr Duration kAcceptRetryDelay = 20ms;

Result<Tcp::acceptor> open_acceptor(const Executor& executor, const ServerOptions& options) {
  ASSIGN_OR_RETURN(const HostPort address, parse_host_port(options.listen_address));
  try {
    const auto entries = Tcp::resolver(executor).resolve(address.host, std::to_string(address.port),
                                                         Tcp::resolver::numeric_service);
    const auto ipv4_entry = std::find_if(entries.begin(), entries.end(), [](const auto& entry) {
      return entry.endpoint().address().is_v4();
    });
    const auto entry = ipv4_entry != entries.end() ? ipv4_entry : entries.begin();
    Tcp::acceptor acceptor(executor, entry->endpoint().protocol());
    acceptor.set_option(Tcp::acceptor::reuse_address(true));
    const int is_port_shared = options.is_port_shared ? 1 : 0;
    ::setsockopt(acceptor.native_handle(), SOL_SOCKET, SO_REUSEPORT, &is_port_shared, sizeof(int));
    acceptor.bind(entry->endpoint());
    acceptor.listen();
    return acceptor;
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::invalid_argument, "cannot listen on address={}: {}",
                      options.listen_address, error.code().message());
  }
}

class AcceptingServer final : public Server {
 public:
  AcceptingServer(IoThreads& threads, ServerContext context, TlsContext tls_context,
                  std::unique_ptr<IoThreads> accept_thread, Tcp::acceptor acceptor)
      : threads_(threads),
        context_(std::move(context)),
        accept_thread_(std::move(accept_thread)),
        acceptor_(std::move(acceptor)),
        port_(acceptor_.local_endpoint().port()),
        tls_context_(std::move(tls_context)),
        accept_loop_(
            asio::co_spawn(acceptor_.get_executor(), accept_connections(), asio::use_future)) {}
  ~AcceptingServer() override { stop(0s); }

  [[nodiscard]] std::uint16_t get_port() const override { return port_; }

  [[nodiscard]] std::size_t get_connection_count() const override {
    const std::scoped_lock lock(mutex_);
    return sessions_.size() - excess_count_;
  }

  Status load_certificate(const std::string& certificate_file,
                          const std::string& key_file) override {
    ASSIGN_OR_RETURN(TlsContext loaded,
                     create_server_tls_context(certificate_file, key_file,
                                               context_.options.client_budget != nullptr));
    const std::scoped_lock lock(mutex_);
    tls_context_ = std::move(loaded);
    return {};
  }

  void stop(Duration drain_timeout) override {
    std::call_once(stop_flag_, [this] {
      asio::post(acceptor_.get_executor(), asio::use_future([this] { acceptor_.close(); })).get();
      accept_loop_.get();
    });
    std::unique_lock lock(mutex_);
    const auto is_drained = [this] { return sessions_.empty(); };
    post_to_sessions(&ServerSession::start_draining);
    if (session_ended_.wait_for(lock, drain_timeout, is_drained)) return;
    post_to_sessions(&ServerSession::close_connection);
    session_ended_.wait(lock, is_drained);
  }

 private:
  struct SessionEntry {
    int descriptor = -1;
    std::shared_ptr<ServerSession> session;
    /// Refused or abandoned, and so not counted against `max_connection_count`.
    bool is_excess = false;
  };
  using SessionList = std::list<SessionEntry>;

  Task<> accept_connections() {
    asio::steady_timer timer(acceptor_.get_executor());
    while (acceptor_.is_open()) {
      auto [error, socket] =
          co_await acceptor_.async_accept(threads_.get_next_executor(), kAsTuple);
      if (!error) {
        start_session(std::move(socket));
      } else if (acceptor_.is_open()) {
        log_event(LogLevel::warning, "http_accept_failed", "port={} error={}", port_,
                  error.message());
        timer.expires_after(kAcceptRetryDelay);
        co_await timer.async_wait(kAsTuple);
      }
    }
  }

  /// Requires `mutex_`.
  [[nodiscard]] bool is_at_limit() const {
    return sessions_.size() - excess_count_ >= context_.options.max_connection_count;
  }

  /// A handler can wait for minutes after its client has closed the connection. Requires `mutex_`.
  void discount_abandoned_sessions() {
    if (get_boot_time() < next_scan_time_) return;
    for (SessionEntry& entry : sessions_) {
      if (excess_count_ >= kMaxAbandonedCount) break;
      pollfd request{.fd = entry.descriptor, .events = POLLRDHUP};
      if (entry.is_excess || ::poll(&request, 1, 0) <= 0) continue;
      entry.is_excess = true;
      ++excess_count_;
    }
    next_scan_time_ = get_boot_time() + kMinAbandonedScanInterval;
  }

  void start_session(Tcp::socket socket) {
    const std::scoped_lock lock(mutex_);
    if (is_at_limit()) discount_abandoned_sessions();
    const bool is_refused = is_at_limit();
    if (is_refused && excess_count_ >= kMaxExcessCount) return;
    if (is_refused) ++excess_count_;
    const int descriptor = socket.native_handle();
    auto session = std::make_shared<ServerSession>(context_, tls_context_, std::move(socket));
    const Executor executor = session->get_executor();
    sessions_.push_front({descriptor, std::move(session), is_refused});
    asio::post(executor, [this, executor, entry = sessions_.begin(), is_refused] {
      asio::co_spawn(executor, run_session(entry, is_refused), asio::detached);
    });
  }

  Task<> run_session(SessionList::iterator entry, bool is_refused) {
    try {
      co_await (is_refused ? entry->session->refuse_request() : entry->session->serve_requests());
    } catch (const std::exception& exception) {
      log_event(LogLevel::error, "http_connection_failed", "exception={}", exception.what());
    }
    entry->session->close_connection();
    std::shared_ptr<ServerSession> session;  // Its destruction must not delay the accept thread.
    const std::scoped_lock lock(mutex_);
    session = std::move(entry->session);
    if (entry->is_excess) --excess_count_;
    sessions_.erase(entry);
    session_ended_.notify_all();
  }

  /// Requires `mutex_`.
  void post_to_sessions(void (ServerSession::*action)()) {
    for (const SessionEntry& entry : sessions_) {
      asio::post(entry.session->get_executor(),
                 [weak_session = std::weak_ptr(entry.session), action] {
                   if (const auto locked = weak_session.lock()) std::invoke(action, *locked);
                 });
    }
  }

  IoThreads& threads_;
  const ServerContext context_;
  // A thread that also moved bodies would accept one connection per turn of its event loop, so new
  // connections would wait for seconds under load.
  const std::unique_ptr<IoThreads> accept_thread_;
  Tcp::acceptor acceptor_;
  const std::uint16_t port_;
  std::once_flag stop_flag_;
  mutable std::mutex mutex_;
  std::condition_variable session_ended_;
  SessionList sessions_;
  std::size_t excess_count_ = 0;
  TimePoint next_scan_time_;
  TlsContext tls_context_;
  // Last, because the loop starts at once on another thread.
  std::future<void> accept_loop_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(IoThreads& threads, const ServerOptions& options,
                                              Handler handler) {
  ServerContext context{.options = options, .handler = std::move(handler)};
  TlsContext tls_context;
  if (!options.tls_certificate_file.empty() || !options.tls_key_file.empty()) {
    ASSIGN_OR_RETURN(tls_context,
                     create_server_tls_context(options.tls_certificate_file, options.tls_key_file,
                                               options.client_budget != nullptr));
  }
  auto accept_thread = std::make_unique<IoThreads>(1, "accept");
  ASSIGN_OR_RETURN(Tcp::acceptor acceptor,
                   open_acceptor(accept_thread->get_next_executor(), options));
  return std::make_unique<AcceptingServer>(threads, std::move(context), std::move(tls_context),
                                           std::move(accept_thread), std::move(acceptor));
}

}  // namespace blobpool::http
