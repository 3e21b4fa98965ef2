#pragma once

#include <algorithm>
#include <bit>
#include <type_traits>

#include "base/computation.h"
#include "base/errors.h"
#include "base/hashing.h"
#include "store/object_store.h"

namespace blobpool {

/// Returns how many equal bodies of `body_size` bytes show damage at rest. Independent flips of one
/// bit produce that many with a probability of at most 2^-30.
constexpr int get_required_body_count(std::size_t body_size) {
  constexpr int kConfidenceBitCount = 30;
  const int position_bit_count = std::bit_width(std::max<std::size_t>(body_size, 1) * 8) - 1;
  return 1 + ((kConfidenceBitCount + position_bit_count - 1) / position_bit_count);
}

/// Gets an object and returns `co_await decode(reply)`, a Result. If that is `corrupt`, the GET is
/// repeated, because a body can be damaged in transit. The error is `corrupt` only if the store
/// returns the same damaged bytes every time; differing damage is `storage_unavailable`.
template <typename Decode>
auto get_verified(ObjectStore& store, GetRequest request, RequestOptions options, Decode decode)
    -> std::invoke_result_t<Decode, const GetReply&> {
  constexpr int kMinAttemptCount = 4;
  Bytes first_body;
  bool is_damage_constant = true;
  for (int attempt_count = 1;; ++attempt_count) {
    CO_ASSIGN_OR_RETURN(const GetReply reply, co_await store.get_object(request, options));
    auto decoded = co_await decode(reply);
    if (!has_error(decoded, ErrorCode::corrupt)) co_return decoded;
    if (attempt_count == 1) first_body = reply.body;
    is_damage_constant = is_damage_constant && reply.body == first_body;
    if (attempt_count >= kMinAttemptCount &&
        (!is_damage_constant || attempt_count >= get_required_body_count(first_body.size()))) {
      co_return make_error(is_damage_constant ? ErrorCode::corrupt : ErrorCode::storage_unavailable,
                           "key={}: {}", request.key, decoded.error().message);
    }
  }
}

/// The workers that should process a reply.
inline WorkerPool get_worker_pool(const RequestOptions& options) {
  return options.request_class == RequestClass::background ? WorkerPool::background
                                                           : WorkerPool::foreground;
}

/// Gets an object whose SHA-256 is `expected_hash`, as get_verified() does, and returns
/// `decode(body)`, a Result. The hashing and `decode` are one computation.
template <typename Decode>
Task<std::invoke_result_t<Decode, const Bytes&>> get_by_hash(Runtime& runtime, ObjectStore& store,
                                                             std::string key, Hash expected_hash,
                                                             RequestOptions options,
                                                             Decode decode) {
  const auto verify_body = [&](const Bytes& body) -> std::invoke_result_t<Decode, const Bytes&> {
    const Hash hash = compute_hash(body.get_view());
    if (hash == expected_hash) return decode(body);
    return make_error(ErrorCode::corrupt, "the content has hash={}", hash.to_hex());
  };
  co_return co_await get_verified(
      store, {.key = std::move(key)}, options, [&](const GetReply& reply) {
        return run_computation(
            runtime, reply.body.size(), [&] { return verify_body(reply.body); },
            get_worker_pool(options));
      });
}

inline Task<Result<Bytes>> get_by_hash(Runtime& runtime, ObjectStore& store, std::string key,
                                       Hash expected_hash, RequestOptions options) {
  return get_by_hash(runtime, store, std::move(key), expected_hash, options,
                     [](const Bytes& body) { return Result<Bytes>(body); });
}

}  // namespace blobpool
