#include "http/message_writer.h"

#include <absl/strings/match.h>

#include <boost/beast/http/status.hpp>

#include "base/errors.h"

namespace blobpool::http {
namespace {

constexpr std::string_view kLineEnd = "\r\n";
constexpr std::string_view kLastChunk = "0\r\n\r\n";

bool has_line_break(std::string_view text) { return text.contains('\r') || text.contains('\n'); }

bool is_framing_field(std::string_view name) {
  return absl::EqualsIgnoreCase(name, "Content-Length") ||
         absl::EqualsIgnoreCase(name, "Transfer-Encoding");
}

void append_chunk(ByteChain& output, const ByteChain& content) {
  if (content.empty()) return;
  output.append(Bytes(fmt::format("{:x}\r\n", content.size())));
  output.append(content);
  output.append(Bytes(nullptr, kLineEnd));
}

using WriteResult = std::expected<void, WriteFailure>;

WriteResult make_length_failure(std::uint64_t size, std::uint64_t length) {
  const Error error{ErrorCode::invalid_argument,
                    fmt::format("the body has size={} but content_length={}", size, length)};
  return std::unexpected(WriteFailure{error, true});
}

Task<WriteResult> write_output(const WriteFunction& write, ByteChain output) {
  const Status status = co_await write(std::move(output));
  co_return status.transform_error([](const Error& error) { return WriteFailure{error}; });
}

}  // namespace

std::optional<std::uint64_t> get_body_length(const Body& body) {
  return body.length || body.stream ? body.length : body.bytes.size();
}

Result<Bytes> format_header(std::string_view start_line, const Headers& headers, const Body* body) {
  if (has_line_break(start_line)) {
    return make_error(ErrorCode::invalid_argument, "the HTTP start line contains a line break");
  }
  std::string text = fmt::format("{}\r\n", start_line);
  for (const auto& [name, value] : headers.get_fields()) {
    if (has_line_break(name) || has_line_break(value)) {
      return make_error(ErrorCode::invalid_argument, "header={:?} contains a line break", name);
    }
    if (!is_framing_field(name)) text.append(name).append(": ").append(value).append(kLineEnd);
  }
  if (body != nullptr) {
    const auto length = get_body_length(*body);
    text +=
        length ? fmt::format("Content-Length: {}\r\n", *length) : "Transfer-Encoding: chunked\r\n";
  }
  text += kLineEnd;
  return Bytes(std::move(text));
}

std::string format_status_line(int status) {
  namespace beast_http = boost::beast::http;
  const std::string_view reason = beast_http::obsolete_reason(beast_http::int_to_status(status));
  return fmt::format("HTTP/1.1 {} {}", status, reason);
}

Task<WriteResult> write_message(WriteFunction write, Bytes header, Body body) {
  const std::optional<std::uint64_t> length = get_body_length(body);
  ByteChain output(std::move(header));
  ByteChain content = std::move(body.bytes);
  std::uint64_t size = 0;
  do {
    size += content.size();
    if (length && size > *length) co_return make_length_failure(size, *length);
    length ? output.append(content) : append_chunk(output, content);
    content = {};
    CO_RETURN_IF_ERROR(co_await write_output(write, std::exchange(output, {})));
    if (!body.stream) break;
    Result<Bytes> bytes = co_await body.stream->read_next();
    if (!bytes) co_return std::unexpected(WriteFailure{std::move(bytes).error(), true});
    content = *std::move(bytes);
  } while (!content.empty());
  if (!length) co_return co_await write_output(write, Bytes(nullptr, kLastChunk));
  if (size != *length) co_return make_length_failure(size, *length);
  co_return WriteResult();
}

}  // namespace blobpool::http
