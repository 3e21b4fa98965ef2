// The S3 server code that the gateway and the emulator share: authentication, routing, aws-chunked
// bodies and XML documents. The input is requests separated by form feeds, each of the form
// "METHOD TARGET\nNAME: VALUE\n...\n\nBODY".

#include <absl/strings/str_split.h>

#include <boost/asio/use_future.hpp>

#include "base/clock.h"
#include "emulator/server/storage_backend.h"
#include "fuzzer.h"
#include "s3/server/service.h"

namespace blobpool {
namespace {

constexpr const char* kSecretKey = "secret";

std::pair<std::string, std::string> split_once(std::string_view text, std::string_view separator) {
  return absl::StrSplit(text, absl::MaxSplits(separator, 1));
}

class BodySource : public ByteSource {
 public:
  explicit BodySource(std::string body) : body_(std::move(body)) {}

  Task<Result<Bytes>> read_next() override {
    constexpr std::size_t kPieceSize = 13;
    const Bytes piece = body_.get_slice(0, kPieceSize);
    body_ = body_.get_slice(piece.size());
    co_return piece;
  }

 private:
  Bytes body_;
};

/// Signs the request unless it has a signature of its own, so that it gets past authentication.
http::ClientRequest parse_header(std::string_view text) {
  const auto [request_line, fields] = split_once(text, "\n");
  const auto [method, target] = split_once(request_line, " ");
  http::ClientRequest request{.method = method, .target = target, .headers = {{"Host", "s3"}}};
  std::string payload_hash(s3::kUnsignedPayload);
  for (const std::string_view field : absl::StrSplit(fields, '\n', absl::SkipEmpty())) {
    const auto [name, value] = split_once(field, ": ");
    if (name == "x-amz-content-sha256") payload_hash = value;
    request.headers.add(name, value);
  }
  if (!text.contains("Signature")) {
    std::ignore = s3::add_signature(request, {"key", kSecretKey}, "us-east-1",
                                    get_system_wall_time(), payload_hash);
  }
  return request;
}

Task<> execute_requests(std::string_view input) {
  emulator::Storage storage({});
  const emulator::RequestPlan plan;
  emulator::RemoteBodies no_remote_bodies;
  emulator::StorageBackend backend(
      storage, plan,
      {.admit_upload = [](std::uint64_t) -> Task<s3::Reply<>> { co_return s3::Reply<>(); }},
      no_remote_bodies);
  s3::Service service(s3::EtagMode::md5);
  const s3::SecretLookup find_secret = [](const std::string&) { return kSecretKey; };
  std::ignore = co_await backend.create_bucket("bucket");
  for (const std::string_view text : absl::StrSplit(input, '\f')) {
    const auto [header_text, body] = split_once(text, "\n\n");
    const http::ClientRequest header = parse_header(header_text);
    BodySource source(body);
    const http::ServerRequest message{header.method, header.target, header.headers, body.size(),
                                      "127.0.0.1",   true,          &source};
    s3::Reply<s3::Request> request = co_await s3::parse_request(message, find_secret);
    if (request) std::ignore = co_await service.execute_request(*request, backend);
  }
}

}  // namespace

void fuzz_input(std::string_view input) {
  asio::io_context context(1);
  std::future<void> result = asio::co_spawn(context, execute_requests(input), asio::use_future);
  context.run();
  result.get();
}

}  // namespace blobpool
