// Only the low-level API gives access to the intermediate state.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "base/dual_hasher.h"

#include <algorithm>
#include <bit>
#include <cstdint>

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace blobpool {
namespace {

constexpr std::size_t kLaneCount = DualHasher::kLaneCount;
using Contexts = std::array<SHA256_CTX, kLaneCount>;
using Inputs = std::array<std::string_view, kLaneCount>;

#ifdef __x86_64__
// NOLINTBEGIN(portability-simd-intrinsics)

// FIPS 180-4, section 4.2.2.
constexpr std::array<std::uint32_t, 64> kRoundConstants = {
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2};

__m128i load_vector(const void* address) {
  return _mm_loadu_si128(static_cast<const __m128i*>(address));
}

/// The working variables a to h, in the order that the SHA instructions require.
struct State {
  __m128i abef;
  __m128i cdgh;
};

State load_state(const SHA256_CTX& context) {
  const auto [a, b, c, d, e, f, g, h] = std::bit_cast<std::array<int, 8>>(context.h);
  return {_mm_set_epi32(a, b, e, f), _mm_set_epi32(c, d, g, h)};
}

void store_state(const State& state, std::size_t byte_count, SHA256_CTX& context) {
  const auto [f, e, b, a, h, g, d, c] = std::bit_cast<std::array<SHA_LONG, 8>>(state);
  std::ranges::copy(std::array{a, b, c, d, e, f, g, h}, std::begin(context.h));
  const std::uint64_t bit_count =
      (std::uint64_t{context.Nh} << 32U) + context.Nl + (8 * byte_count);
  context.Nl = static_cast<SHA_LONG>(bit_count);
  context.Nh = static_cast<SHA_LONG>(bit_count >> 32U);
}

/// Four words of the message schedule.
struct Words {
  __m128i vector;
};

/// Runs rounds `4 * step` to `4 * step + 3`. `schedule` is a ring of the last 16 words.
[[gnu::target("sha,sse4.1"), gnu::always_inline]] inline void run_four_rounds(
    std::size_t step, const char* block, std::array<Words, 4>& schedule, State& state) {
  const auto get_words = [&](std::size_t offset) { return schedule[(step + offset) % 4].vector; };
  __m128i& words = schedule[step % 4].vector;
  if (step < 4) {
    const __m128i big_endian = _mm_set_epi64x(0x0c0d0e0f08090a0b, 0x0405060700010203);
    words = _mm_shuffle_epi8(load_vector(block + (16 * step)), big_endian);
  } else {
    words = _mm_add_epi32(_mm_sha256msg1_epu32(words, get_words(1)),
                          _mm_alignr_epi8(get_words(3), get_words(2), 4));
    words = _mm_sha256msg2_epu32(words, get_words(3));
  }
  const __m128i addends = _mm_add_epi32(words, load_vector(&kRoundConstants[4 * step]));
  state.cdgh = _mm_sha256rnds2_epu32(state.cdgh, state.abef, addends);
  state.abef = _mm_sha256rnds2_epu32(state.abef, state.cdgh, _mm_shuffle_epi32(addends, 0x0e));
}

/// Hashes the first `byte_count` bytes, which are whole blocks, of both inputs.
[[gnu::target("sha,sse4.1")]] void compress_blocks(Contexts& contexts, const Inputs& inputs,
                                                   std::size_t byte_count) {
  std::array states{load_state(contexts[0]), load_state(contexts[1])};
  std::array<std::array<Words, 4>, kLaneCount> schedules{};
  for (std::size_t offset = 0; offset < byte_count; offset += SHA256_CBLOCK) {
    const auto initial_states = states;
#pragma unroll
    for (std::size_t step = 0; step < kRoundConstants.size() / 4; ++step) {
      run_four_rounds(step, &inputs[0][offset], schedules[0], states[0]);
      run_four_rounds(step, &inputs[1][offset], schedules[1], states[1]);
    }
#pragma unroll
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      states[lane] = {_mm_add_epi32(states[lane].abef, initial_states[lane].abef),
                      _mm_add_epi32(states[lane].cdgh, initial_states[lane].cdgh)};
    }
  }
  store_state(states[0], byte_count, contexts[0]);
  store_state(states[1], byte_count, contexts[1]);
}

// NOLINTEND(portability-simd-intrinsics)

/// Hashes and removes as many bytes of `inputs` as it can interleave.
void hash_common_blocks(Contexts& contexts, Inputs& inputs) {
  if (!__builtin_cpu_supports("sha")) return;
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    const std::size_t missing_size = (SHA256_CBLOCK - contexts[lane].num) % SHA256_CBLOCK;
    const std::string_view block_end = inputs[lane].substr(0, missing_size);
    SHA256_Update(&contexts[lane], block_end.data(), block_end.size());
    inputs[lane].remove_prefix(block_end.size());
  }
  const std::size_t byte_count =
      std::min(inputs[0].size(), inputs[1].size()) / SHA256_CBLOCK * SHA256_CBLOCK;
  compress_blocks(contexts, inputs, byte_count);
  for (std::string_view& input : inputs) input.remove_prefix(byte_count);
}

#else

void hash_common_blocks(Contexts& /*contexts*/, Inputs& /*inputs*/) {}

#endif

}  // namespace

DualHasher::DualHasher() {
  for (SHA256_CTX& context : contexts_) SHA256_Init(&context);
}

void DualHasher::update(Inputs inputs) {
  hash_common_blocks(contexts_, inputs);
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    SHA256_Update(&contexts_[lane], inputs[lane].data(), inputs[lane].size());
  }
}

Hash DualHasher::finish(std::size_t lane) {
  Hash hash;
  SHA256_Final(hash.bytes.data(), &contexts_.at(lane));
  SHA256_Init(&contexts_[lane]);
  return hash;
}

}  // namespace blobpool
