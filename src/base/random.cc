#include "base/random.h"

#include <openssl/rand.h>

#include "base/errors.h"

namespace blobpool {

std::uint64_t SystemRandomGenerator::generate_bits() {
  std::uint64_t bits = 0;
  BLOBPOOL_ASSERT(RAND_bytes(reinterpret_cast<unsigned char*>(&bits), sizeof(bits)) == 1);
  return bits;
}

}  // namespace blobpool
