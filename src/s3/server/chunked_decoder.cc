#include "s3/server/chunked_decoder.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace blobpool::s3 {
namespace {

// Real chunk headers and trailers have about 100 bytes, and a body has at most 4 trailer lines.
constexpr std::size_t kMaxLineSize = 1024;
constexpr std::size_t kMaxTrailerLineCount = 16;

using StringPair = std::pair<std::string_view, std::string_view>;

std::unexpected<ServiceError> make_framing_error(std::string_view cause) {
  return make_service_error(400, "IncompleteBody", "malformed aws-chunked body: {}", cause);
}

}  // namespace

ChunkedDecoder::ChunkedDecoder(ByteSource& source, const Authentication& authentication)
    : source_(source), previous_signature_(authentication.signature) {
  if (authentication.payload_hash.contains(kSigningAlgorithm)) signer_ = authentication.signer;
}

Task<Reply<Bytes>> ChunkedDecoder::read_next() {
  if (remaining_chunk_size_ == 0 && !is_finished_) CO_RETURN_IF_ERROR(co_await begin_chunk());
  if (is_finished_) co_return Bytes();

  CO_ASSIGN_OR_RETURN(const bool has_input, co_await fill_input());
  if (!has_input) co_return make_framing_error("it ends inside a chunk");
  Bytes bytes = input_.get_slice(0, remaining_chunk_size_);
  input_ = input_.get_slice(bytes.size());
  remaining_chunk_size_ -= bytes.size();
  if (signer_) chunk_hasher_.update(bytes.get_view());
  co_return bytes;
}

Task<Reply<bool>> ChunkedDecoder::fill_input() {
  if (input_.empty()) {
    input_ = {};  // An empty slice would keep its buffer allocated while the sender stalls.
    CO_ASSIGN_OR_RETURN(input_, co_await source_.read_next());
  }
  co_return !input_.empty();
}

Task<Reply<std::string>> ChunkedDecoder::read_line() {
  std::string line;
  while (!line.ends_with('\n')) {
    CO_ASSIGN_OR_RETURN(const bool has_input, co_await fill_input());
    if (!has_input) co_return make_framing_error("it ends inside a line");
    const std::string_view window = input_.get_view().substr(0, kMaxLineSize);
    const std::size_t size = std::min(window.find('\n'), window.size() - 1) + 1;
    line += window.substr(0, size);
    input_ = input_.get_slice(size);
    if (line.size() > kMaxLineSize) co_return make_framing_error("a line is too long");
  }
  absl::StripTrailingAsciiWhitespace(&line);
  co_return line;
}

Task<Reply<>> ChunkedDecoder::begin_chunk() {
  if (std::exchange(is_in_chunk_, true)) {
    CO_ASSIGN_OR_RETURN(const std::string remainder, co_await read_line());
    if (!remainder.empty()) co_return make_framing_error("a chunk exceeds its size");
    CO_RETURN_IF_ERROR(verify_chunk());
  }
  CO_ASSIGN_OR_RETURN(const std::string header, co_await read_line());
  const StringPair fields = absl::StrSplit(header, ";chunk-signature=");
  if (!absl::SimpleHexAtoi(fields.first, &remaining_chunk_size_)) {
    co_return make_framing_error("a chunk size is not hexadecimal");
  }
  chunk_signature_ = fields.second;
  if (remaining_chunk_size_ > 0) co_return Reply<>();
  CO_RETURN_IF_ERROR(verify_chunk());
  is_finished_ = true;
  co_return co_await read_trailers();
}

// Clients differ in the empty lines that they put between the trailers and their signature.
Task<Reply<>> ChunkedDecoder::read_trailers() {
  std::string signed_text;
  std::string signature;
  for (std::size_t line_count = 0;; ++line_count) {
    CO_ASSIGN_OR_RETURN(const bool has_input, co_await fill_input());
    if (!has_input) break;
    if (line_count == kMaxTrailerLineCount)
      co_return make_framing_error("it has too many trailers");
    CO_ASSIGN_OR_RETURN(const std::string line, co_await read_line());
    const StringPair field = absl::StrSplit(line, absl::MaxSplits(':', 1));
    const std::string value(absl::StripAsciiWhitespace(field.second));
    if (field.first == "x-amz-trailer-signature") {
      signature = value;
    } else if (!line.empty()) {
      trailers_.add(std::string(field.first), value);
      signed_text += fmt::format("{}:{}\n", field.first, value);
    }
  }
  if (!signer_ || signed_text.empty()) co_return Reply<>();
  co_return verify_signature(signer_->sign_trailer(previous_signature_, signed_text), signature);
}

Reply<> ChunkedDecoder::verify_chunk() {
  if (!signer_) return {};
  return verify_signature(signer_->sign_chunk(previous_signature_, chunk_hasher_.finish()),
                          chunk_signature_);
}

Reply<> ChunkedDecoder::verify_signature(std::string expected, std::string_view actual) {
  if (!are_secrets_equal(expected, actual)) {
    return make_service_error(403, "SignatureDoesNotMatch",
                              "a signature in the aws-chunked body does not match");
  }
  previous_signature_ = std::move(expected);
  return {};
}

}  // namespace blobpool::s3
