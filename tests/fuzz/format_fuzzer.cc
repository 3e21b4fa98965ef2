// The decoders of stored objects and peer messages. The input is one object.

#include "base/hashing.h"
#include "format/envelope.h"
#include "format/head.h"
#include "format/index.h"
#include "format/log.h"
#include "format/manifest.h"
#include "format/pool.h"
#include "fuzzer.h"
#include "replication/peer/chunk_lookup_messages.h"

namespace blobpool {
namespace {

void fuzz_manifest(const Bytes& object) {
  const auto size = static_cast<std::uint32_t>(object.size());
  constexpr std::uint32_t kOffset = kMiB;
  const ManifestId id{.offset = kOffset,
                      .length = size,
                      .blob_size = kOffset + size,
                      .checksum = compute_checksum(object.get_view())};
  if (const auto manifest = decode_manifest(id, object))
    std::ignore = compute_content_hash(*manifest);
}

}  // namespace

void fuzz_input(std::string_view input) {
  const Bytes object{std::string(input)};
  std::ignore = decode_pool_config(object);
  std::ignore = decode_pool_state(object);
  std::ignore = decode_head(object);
  std::ignore = decode_ref_shard(object);
  std::ignore = decode_summary(object);
  std::ignore = decode_index_blocks(object, 1 + input.size() % 64);
  fuzz_manifest(object);
  for (const Bytes& batch : decode_segment(object).value_or(std::vector{object})) {
    std::ignore = decode_batch(batch);
  }
  std::ignore = decode_lookup_request(object);
  std::ignore = decode_lookup_reply(object, input.size() % 4);
}

}  // namespace blobpool

// NOLINTBEGIN(readability-identifier-naming)
extern "C" std::size_t LLVMFuzzerMutate(char* data, std::size_t size, std::size_t max_size);

/// Mostly mutates the payload and seals it again, since the checksum refuses any other change.
extern "C" std::size_t LLVMFuzzerCustomMutator(char* data, std::size_t size, std::size_t max_size,
                                               unsigned seed) {
  using namespace blobpool;
  const Bytes object{std::string(data, size)};
  const std::optional<ObjectType> type = get_object_type(object.get_view());
  const Result<Bytes> payload = open_envelope(type.value_or(ObjectType::head), object);
  if (!payload || seed % 16 == 0) return LLVMFuzzerMutate(data, size, max_size);

  std::string mutated(payload->get_view().substr(0, max_size));
  const std::size_t payload_size = mutated.size();
  mutated.resize(max_size);
  mutated.resize(LLVMFuzzerMutate(mutated.data(), payload_size, max_size));
  return seal_envelope(*type, mutated).get_view().copy(data, max_size);
}
// NOLINTEND(readability-identifier-naming)
