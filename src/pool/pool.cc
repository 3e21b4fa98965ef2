#include "pool/pool.h"

#include "base/concurrency.h"
#include "base/errors.h"
#include "base/retry.h"
#include "format/envelope.h"
#include "store/store_probe.h"
#include "store/verified_read.h"

namespace blobpool {
namespace {

// A takeover from an empty disk takes one TTL, and must fit in the 30 s recovery promise.
constexpr Duration kDefaultLeaseTtl = 20s;
// The store's timestamps have a resolution of 1 s, which a lease loses twice.
constexpr Duration kMinLeaseTtl = 5s;
constexpr Duration kDefaultGcGrace = 5min;
constexpr Duration kMinGcGrace = 1s;
constexpr Duration kMaxSetting = 24h * 365;
constexpr int kPeerSecretWordCount = 4;

Status check_setting(std::string_view name, Duration value, Duration min_value) {
  if (value >= min_value && value <= kMaxSetting) return {};
  return make_error(ErrorCode::invalid_argument, "{}={}s must be between {}s and one year", name,
                    to_seconds(value), to_seconds(min_value));
}

Status compare_setting(std::string_view name, std::optional<Duration> requested, Duration actual) {
  if (requested.value_or(actual) == actual) return {};
  return make_error(ErrorCode::conflict,
                    "the pool exists with {}={}s, which `init` does not change", name,
                    to_seconds(actual));
}

Result<PoolConfig> make_config(const PoolSettings& settings, RandomGenerator& random) {
  PoolConfig config{.pool_id = random.generate_bits(),
                    .lease_ttl = settings.lease_ttl.value_or(kDefaultLeaseTtl),
                    .gc_grace = settings.gc_grace.value_or(kDefaultGcGrace)};
  RETURN_IF_ERROR(check_setting("lease_ttl", config.lease_ttl, kMinLeaseTtl));
  RETURN_IF_ERROR(check_gc_grace(config.gc_grace));
  config.peer_secret = generate_peer_secret(random);
  return config;
}

}  // namespace

std::string generate_peer_secret(RandomGenerator& random) {
  std::string secret;
  for (int index = 0; index < kPeerSecretWordCount; ++index) {
    secret += fmt::format("{:016x}", random.generate_bits());
  }
  return secret;
}

Status check_gc_grace(Duration gc_grace) {
  return check_setting("gc_grace", gc_grace, kMinGcGrace);
}

Task<Status> create_object(Runtime& runtime, ObjectStore& store, std::string key, Bytes content,
                           RequestOptions options) {
  co_return co_await retry_operation(
      runtime, {.deadline = options.deadline}, [&]() -> Task<Status> {
        // The GET protects an existing object on a store that ignores the condition.
        const Result<GetReply> existing = co_await store.get_object({.key = key}, options);
        if (existing) co_return Status();
        if (!has_error(existing, ErrorCode::not_found)) co_return std::unexpected(existing.error());
        const Result<PutReply> reply =
            co_await store.put_object({.key = key, .body = content, .if_absent = true}, options);
        if (reply || has_error(reply, ErrorCode::precondition_failed)) co_return Status();
        co_return std::unexpected(reply.error());
      });
}

Task<Result<std::unique_ptr<Pool>>> Pool::initialize(Runtime& runtime, ObjectStore& store,
                                                     std::string location, PoolSettings settings,
                                                     TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const PoolConfig config, make_config(settings, runtime.get_random()));
  const RequestOptions options{.deadline = deadline};
  const Result<GetReply> existing =
      co_await store.get_object({.key = std::string(kPoolConfigKey)}, options);
  if (has_error(existing, ErrorCode::not_found)) {
    // The configuration is written last, so a pool that has one also has a state and a catalog.
    const PoolState state{.write_id = runtime.get_random().generate_bits(),
                          .generation = 1,
                          .has_all_follow_rules = true};
    CO_RETURN_IF_ERROR(co_await create_object(runtime, store, std::string(kPoolStateKey),
                                              encode_pool_state(state), options));
    CO_RETURN_IF_ERROR(co_await create_object(runtime, store, std::string(kPoolCatalogKey),
                                              encode_catalog({}, state.write_id), options));
    CO_RETURN_IF_ERROR(co_await create_object(runtime, store, std::string(kPoolConfigKey),
                                              encode_pool_config(config), options));
  } else if (!existing) {
    co_return std::unexpected(existing.error());
  }
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Pool> pool,
                      co_await open(runtime, store, location, deadline));
  CO_RETURN_IF_ERROR(co_await pool->probe_store(deadline));
  CO_RETURN_IF_ERROR(compare_setting("lease_ttl", settings.lease_ttl, pool->config_.lease_ttl));
  CO_RETURN_IF_ERROR(compare_setting("gc_grace", settings.gc_grace, pool->config_.gc_grace));
  co_return pool;
}

Task<Result<std::unique_ptr<Pool>>> Pool::open(Runtime& runtime, ObjectStore& store,
                                               std::string location, TimePoint deadline) {
  const RequestOptions options{.deadline = deadline};
  Result<std::unique_ptr<Pool>> pool = co_await get_verified(
      store, {.key = std::string(kPoolConfigKey)}, options,
      [&](const GetReply& reply) -> Task<Result<std::unique_ptr<Pool>>> {
        CO_ASSIGN_OR_RETURN(PoolConfig config, decode_pool_config(reply.body));
        co_return std::make_unique<Pool>(runtime, store, location, std::move(config), reply);
      });
  if (has_error(pool, ErrorCode::not_found)) {
    co_return make_error(ErrorCode::not_found, "{} holds no pool; run `blobpool init`", location);
  }
  if (pool) CO_RETURN_IF_ERROR(co_await (*pool)->read_state(options));
  co_return pool;
}

Pool::Pool(Runtime& runtime, ObjectStore& store, std::string location, PoolConfig config,
           GetReply config_reply)
    : runtime_(runtime),
      store_(store),
      location_(std::move(location)),
      config_(std::move(config)),
      config_reply_(std::move(config_reply)),
      state_(std::make_shared<PoolState>()),
      state_changed_(runtime) {}

std::uint8_t Pool::get_format_version() const {
  return blobpool::get_format_version(config_reply_.body);
}

Task<Status> Pool::rewrite_config(RequestOptions options) {
  const Bytes body = encode_pool_config(config_);
  const Result<PutReply> reply = co_await store_.put_object(
      {.key = std::string(kPoolConfigKey), .body = body, .if_match = config_reply_.etag}, options);
  if (has_error(reply, ErrorCode::precondition_failed)) {
    co_return make_error(ErrorCode::outcome_unknown, "key={} has changed since the pool was opened",
                         kPoolConfigKey);
  }
  CO_RETURN_IF_ERROR(reply);
  config_reply_ = {.body = body, .etag = reply->etag};
  co_return Status();
}

Task<Status> Pool::probe_store(TimePoint deadline) {
  return probe_conditions(runtime_, store_, std::string(kPoolConfigKey), config_reply_,
                          {.deadline = deadline});
}

Task<Result<PoolState>> Pool::read_state(RequestOptions options) {
  CO_ASSIGN_OR_RETURN(auto state_and_etag, co_await read_state_and_etag(options));
  co_return std::move(state_and_etag.first);
}

Task<Result<PoolState>> Pool::update_state(StateMutation mutate, RequestOptions options) {
  Backoff backoff = make_recovery_backoff(runtime_);
  while (true) {
    CO_ASSIGN_OR_RETURN(auto state_and_etag, co_await read_state_and_etag(options));
    auto& [state, etag] = state_and_etag;
    CO_ASSIGN_OR_RETURN(const bool is_changed, mutate(state));
    if (!is_changed) co_return state;
    state.write_id = runtime_.get_random().generate_bits();
    ++state.revision;
    const Result<PutReply> reply = co_await store_.put_object(
        {.key = std::string(kPoolStateKey), .body = encode_pool_state(state), .if_match = etag},
        options);
    if (reply) {
      cache_state(state);
      co_return state;
    }
    if (!reply.error().is_transient() && !has_error(reply, ErrorCode::precondition_failed)) {
      co_return std::unexpected(reply.error());
    }
    co_await backoff.wait(options.deadline);
    if (runtime_.get_time() >= options.deadline) {
      co_return make_error(ErrorCode::outcome_unknown, "the update of {} timed out: {}",
                           kPoolStateKey, reply.error());
    }
  }
}

Task<Result<std::pair<PoolState, std::string>>> Pool::read_state_and_etag(RequestOptions options) {
  auto result = co_await get_verified(
      store_, {.key = std::string(kPoolStateKey)}, options,
      [](const GetReply& reply) -> Task<Result<std::pair<PoolState, std::string>>> {
        CO_ASSIGN_OR_RETURN(PoolState state, decode_pool_state(reply.body));
        co_return std::pair(std::move(state), reply.etag);
      });
  if (has_error(result, ErrorCode::not_found)) {
    co_return make_error(ErrorCode::corrupt, "key={} is missing", kPoolStateKey);
  }
  if (result) cache_state(result->first);
  co_return result;
}

Task<BatchStatus> Pool::query_batch_status(Holder process, BatchId batch) {
  if (!batch_status_client_) co_return BatchStatus::unknown;
  co_return co_await batch_status_client_->query_status(std::move(process), batch);
}

Task<RegisterStatus> Pool::query_register(WitnessRegister witness, Sequence sequence) {
  if (!batch_status_client_) co_return RegisterStatus::unknown;
  co_return co_await batch_status_client_->query_register(std::move(witness), sequence);
}

// Replies can arrive out of order.
void Pool::cache_state(const PoolState& state) {
  if (state.revision < state_->revision || state.write_id == state_->write_id) return;
  state_ = std::make_shared<const PoolState>(state);
  if (state.gc_grace > 0s) config_.gc_grace = state.gc_grace;
  state_changed_.notify_all();
}

}  // namespace blobpool
