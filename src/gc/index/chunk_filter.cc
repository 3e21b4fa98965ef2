#include "gc/index/chunk_filter.h"

#include <bit>
#include <boost/endian/conversion.hpp>

#include "format/proto_conversion.h"

namespace blobpool::gc {
namespace {

using Words = google::protobuf::RepeatedField<std::uint64_t>;

constexpr unsigned kLowBitCount = 13;
constexpr std::uint64_t kLowMask = (1U << kLowBitCount) - 1;
constexpr unsigned kWordBitCount = 64;

std::uint64_t load_prefix(std::string_view hash) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(hash.data()));
}

/// Scales a hash between the filter's first and last one to [0, record_count << kLowBitCount).
std::uint64_t get_position(const proto::ChunkFilter& filter, const Hash& hash) {
  const std::uint64_t first = load_prefix(filter.first_hash());
  const __uint128_t width = __uint128_t{load_prefix(filter.last_hash()) - first} + 1;
  const __uint128_t offset = load_prefix(hash.get_view()) - first;
  return static_cast<std::uint64_t>((offset * filter.record_count() << kLowBitCount) / width);
}

/// Every bit array has a spare word, so that a field can be accessed as two words.
void allocate_bits(Words& words, std::uint64_t bit_count) {
  const auto word_count = static_cast<int>(bit_count / kWordBitCount + 2);
  words.Reserve(word_count);
  while (words.size() < word_count) words.Add(0);
}

void store_bits(Words& words, std::uint64_t bit_index, std::uint64_t value) {
  const auto index = static_cast<int>(bit_index / kWordBitCount);
  const __uint128_t shifted = __uint128_t{value} << (bit_index % kWordBitCount);
  words[index] |= static_cast<std::uint64_t>(shifted);
  words[index + 1] |= static_cast<std::uint64_t>(shifted >> kWordBitCount);
}

std::uint64_t load_bits(const Words& words, std::uint64_t bit_index, std::uint64_t mask) {
  const auto index = static_cast<int>(bit_index / kWordBitCount);
  const __uint128_t pair = __uint128_t{words[index + 1]} << kWordBitCount | words[index];
  return static_cast<std::uint64_t>(pair >> (bit_index % kWordBitCount)) & mask;
}

/// Returns the index of the bit that follows the first `zero_count` zeros.
std::uint64_t skip_zeros(const Words& words, std::uint64_t zero_count) {
  std::uint64_t bit_index = 0;
  for (const std::uint64_t word : words) {
    const auto word_zero_count = static_cast<std::uint64_t>(std::popcount(~word));
    if (word_zero_count >= zero_count) break;
    zero_count -= word_zero_count;
    bit_index += kWordBitCount;
  }
  for (; zero_count > 0; ++bit_index) zero_count -= 1 - load_bits(words, bit_index, 1);
  return bit_index;
}

}  // namespace

proto::ChunkFilter build_chunk_filter(std::span<const ChunkRecord> records,
                                      const ContentKey& object,
                                      std::span<const std::uint32_t> block_offsets,
                                      std::size_t block_record_count) {
  proto::ChunkFilter filter;
  filter.set_first_hash(records.front().hash.get_view());
  filter.set_last_hash(records.back().hash.get_view());
  write_message(object, *filter.mutable_object());
  filter.set_record_count(records.size());
  filter.set_block_record_count(block_record_count);
  filter.mutable_block_offsets()->Assign(block_offsets.begin(), block_offsets.end());
  allocate_bits(*filter.mutable_high_bits(), 2 * records.size());
  allocate_bits(*filter.mutable_low_bits(), kLowBitCount * records.size());
  for (std::size_t rank = 0; rank < records.size(); ++rank) {
    const std::uint64_t position = get_position(filter, records[rank].hash);
    store_bits(*filter.mutable_high_bits(), (position >> kLowBitCount) + rank, 1);
    store_bits(*filter.mutable_low_bits(), rank * kLowBitCount, position & kLowMask);
  }
  return filter;
}

std::optional<ByteRange> find_chunk_blocks(const proto::ChunkFilter& filter, const Hash& hash) {
  if (hash.get_view() < filter.first_hash() || hash.get_view() > filter.last_hash()) {
    return std::nullopt;
  }
  const std::uint64_t position = get_position(filter, hash);
  const std::uint64_t high = position >> kLowBitCount;
  std::optional<ByteRange> range;
  for (std::uint64_t rank = skip_zeros(filter.high_bits(), high) - high;
       load_bits(filter.high_bits(), high + rank, 1) == 1; ++rank) {
    if (load_bits(filter.low_bits(), rank * kLowBitCount, kLowMask) != (position & kLowMask)) {
      continue;
    }
    const auto block_index = static_cast<int>(rank / filter.block_record_count());
    if (!range) range.emplace(filter.block_offsets(block_index));
    range->length = filter.block_offsets(block_index + 1) - range->offset;
  }
  return range;
}

}  // namespace blobpool::gc
