#pragma once

#include "base/hashing.h"
#include "base/log.h"
#include "format/log.h"
#include "pool/pool.h"
#include "support/log_limits.h"
#include "support/store_fixture.h"

namespace blobpool {

/// An empty pool in virtual time.
struct RefsFixture : testing::StoreFixture {
  RefsFixture() { set_log_level(LogLevel::off); }
  ~RefsFixture() { time.stop(); }

  std::unique_ptr<Pool> pool =
      time.run(Pool::initialize(runtime, store, "s3://bucket/pool", {}, kNoDeadline)).value();
};

/// The content is also the size.
inline Ref make_ref(std::uint64_t content) {
  return {.content_hash = compute_hash(std::to_string(content)), .byte_count = content};
}

inline RefName make_random_name(RandomGenerator& random) {
  return {fmt::format("t{}", random.generate_below(3)),
          fmt::format("p{}", random.generate_below(40))};
}

}  // namespace blobpool
