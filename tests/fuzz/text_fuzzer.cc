// The parsers of request targets, header fields, keys, positions and JSON documents.

#include <boost/json/serialize.hpp>

#include "api/error_mapping.h"
#include "emulator/server/fault_rule_parser.h"
#include "format/keys.h"
#include "fuzzer.h"
#include "http/fields.h"
#include "member/position.h"
#include "server/access_policy.h"
#include "server/follow_rules.h"
#include "server/router.h"
#include "server/routes/transaction_parser.h"

namespace blobpool {
namespace {

void fuzz_urls(const std::string& text) {
  BLOBPOOL_ASSERT(http::decode_component(http::encode_component(text), true) == text);
  if (const auto target = http::parse_target(text)) {
    server::Router router;
    router.add_route({"GET", "/v1/{table}/{path...}"});
    std::ignore = router.find_route("GET", *target);
  }
  if (const auto origin = http::parse_origin(text)) std::ignore = origin->address.is_loopback();
  std::ignore = server::AccessPolicy().check_request({{"Host", text}}, true);
  BLOBPOOL_ASSERT(!server::AccessPolicy{.read_only_tokens = {"token"}}.check_request(
      {{"Authorization", text}}, true));
}

void fuzz_fields(const std::string& text) {
  constexpr std::uint64_t kFileSize = 1000;
  if (const auto request = http::parse_range(text)) {
    const auto range = request->resolve_range(kFileSize);
    BLOBPOOL_ASSERT(!range || (range->length > 0 && range->length <= kFileSize - range->offset));
  }
  if (const auto content = http::parse_content_range(text)) {
    BLOBPOOL_ASSERT(content->range.get_end() <= content->total_size);
  }
  if (const auto date = http::parse_date(text)) std::ignore = http::format_date(*date);
}

void fuzz_names(const std::string& text) {
  std::ignore = parse_content_key(text);
  std::ignore = parse_position(text);
  if (const auto rules = server::parse_follow_rules({text})) {
    BLOBPOOL_ASSERT(server::parse_follow_rules(server::format_follow_rules(*rules)) == *rules);
  }
}

void fuzz_documents(const std::string& text) {
  // An error that quotes any bytes must still be valid JSON.
  const std::string error = json::serialize(api::encode_error({ErrorCode::conflict, text}));
  BLOBPOOL_ASSERT(api::decode_error(500, error).code == ErrorCode::conflict);
  std::ignore = api::decode_error(500, text);
  const auto document = api::parse_document<json::value>(text);
  if (!document) return;
  std::ignore = server::parse_operations(*document);
  if (document->is_object()) std::ignore = emulator::parse_fault_rule(document->get_object());
}

}  // namespace

void fuzz_input(std::string_view input) {
  const std::string text(input);
  fuzz_urls(text);
  fuzz_fields(text);
  fuzz_names(text);
  fuzz_documents(text);
}

}  // namespace blobpool
