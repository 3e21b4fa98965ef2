// The S3 client's decoders of XML replies.

#include "fuzzer.h"
#include "s3/client/error_reply.h"
#include "store/s3/s3_replies.h"

namespace blobpool {

void fuzz_input(std::string_view input) {
  std::ignore = decode_list_reply(input, "pool/");
  std::ignore = decode_delete_reply(input, "pool/");
  const http::ClientResponse response{.status = 400 + static_cast<int>(input.size() % 128),
                                      .body = Bytes(std::string(input))};
  std::ignore = s3::ErrorReply::parse_response(response).to_error(s3::RequestKind::write);
}

}  // namespace blobpool
