#include "emulator/seeded_content.h"

#include <absl/strings/match.h>

#include <utility>

#include "base/errors.h"
#include "base/seeded_block.h"

namespace blobpool::emulator {
namespace {

std::size_t get_common_prefix_size(std::string_view left, std::string_view right) {
  const std::size_t size = std::min(left.size(), right.size());
  // memcmp() is faster, and usually finds no difference.
  if (left.substr(0, size) == right.substr(0, size)) return size;
  return absl::FindLongestCommonPrefix(left, right).size();
}

/// Returns the longest suffix that is shorter than a header.
std::string get_tail(std::string_view content) {
  return std::string(
      content.substr(content.size() - std::min(content.size(), kSeededHeaderSize - 1)));
}

}  // namespace

void SeededContentBuilder::append_bytes(Bytes bytes) {
  while (true) {
    const std::size_t common_size =
        get_common_prefix_size(bytes.get_view(), payload_.get_view().substr(matched_size_));
    matched_size_ += common_size;
    bytes = bytes.get_slice(common_size);
    if (bytes.empty()) return;
    end_payload();

    // The header can begin in earlier bytes.
    std::optional<SeededHeader> header = find_seeded_header(
        unmatched_tail_ + std::string(bytes.get_view().substr(0, kSeededHeaderSize)));
    if (header) {
      header->end_offset -= unmatched_tail_.size();
    } else {
      header = find_seeded_header(bytes.get_view());
    }
    const Bytes literal = bytes.get_slice(0, header ? header->end_offset : bytes.size());
    if (header) {
      payload_ = header->expected_payload;
      has_header_ = true;
      unmatched_tail_.clear();
    } else {
      unmatched_tail_ = get_tail(unmatched_tail_ + get_tail(literal.get_view()));
    }
    // A slice between payloads would keep a whole receive buffer alive.
    content_.append(has_header_ ? Bytes(std::string(literal.get_view())) : literal);
    bytes = bytes.get_slice(literal.size());
  }
}

ByteChain SeededContentBuilder::finish() {
  end_payload();
  return std::move(content_);
}

void SeededContentBuilder::end_payload() {
  content_.append(std::exchange(payload_, {}).get_slice(0, std::exchange(matched_size_, 0)));
}

Task<Result<ByteChain>> read_seeded_content(ByteSource& source) {
  SeededContentBuilder builder;
  while (true) {
    CO_ASSIGN_OR_RETURN(Bytes bytes, co_await source.read_next());
    if (bytes.empty()) co_return builder.finish();
    builder.append_bytes(std::move(bytes));
  }
}

}  // namespace blobpool::emulator
