#include "s3/signature.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <map>

#include "base/errors.h"
#include "base/hashing.h"
#include "http/fields.h"

namespace blobpool::s3 {
namespace {

constexpr std::size_t kDateLength = 8;

std::string make_canonical_query(const http::QueryParameters& parameters) {
  http::QueryParameters encoded;
  for (const auto& [name, value] : parameters) {
    if (name == "X-Amz-Signature") continue;
    encoded.emplace_back(http::encode_component(name), http::encode_component(value));
  }
  std::ranges::sort(encoded);
  std::string query;
  for (const auto& [name, value] : encoded) {
    query.append(query.empty() ? "" : "&").append(name).append("=").append(value);
  }
  return query;
}

/// Returns the values of each lower-case field name.
std::map<std::string, std::vector<std::string>> make_canonical_values(
    const http::Headers& headers) {
  std::map<std::string, std::vector<std::string>> values;
  for (const auto& [name, value] : headers.get_fields()) {
    const std::vector<std::string_view> words =
        absl::StrSplit(value, absl::ByAnyChar(" \t"), absl::SkipEmpty());
    values[absl::AsciiStrToLower(name)].push_back(fmt::to_string(fmt::join(words, " ")));
  }
  return values;
}

}  // namespace

std::string make_canonical_request(std::string_view method, const http::Target& target,
                                   const http::Headers& headers,
                                   std::span<const std::string> signed_headers,
                                   std::string_view payload_hash) {
  auto values = make_canonical_values(headers);
  std::string canonical_headers;
  for (const std::string& name : signed_headers) {
    canonical_headers +=
        fmt::format("{}:{}\n", name, fmt::join(values[absl::AsciiStrToLower(name)], ","));
  }
  return fmt::format("{}\n{}\n{}\n{}\n{}\n{}", method, http::encode_path(target.path),
                     make_canonical_query(target.parameters), canonical_headers,
                     fmt::join(signed_headers, ";"), payload_hash);
}

Signer::Signer(std::string_view secret_access_key, std::string timestamp, std::string_view region)
    : timestamp_(std::move(timestamp)) {
  const std::string date = timestamp_.substr(0, kDateLength);
  scope_ = fmt::format("{}/{}/s3/aws4_request", date, region);
  key_ = compute_hmac(fmt::format("AWS4{}", secret_access_key), date);
  for (const std::string_view component :
       std::array<std::string_view, 3>{region, "s3", "aws4_request"}) {
    key_ = compute_hmac(key_.get_view(), component);
  }
}

std::string Signer::sign_request(std::string_view canonical_request) const {
  return sign_text("", compute_hash(canonical_request).to_hex());
}

std::string Signer::sign_chunk(std::string_view previous_signature, const Hash& chunk_hash) const {
  static const std::string kEmptyHash = compute_hash(std::string_view()).to_hex();
  return sign_text("-PAYLOAD",
                   fmt::format("{}\n{}\n{}", previous_signature, kEmptyHash, chunk_hash.to_hex()));
}

std::string Signer::sign_trailer(std::string_view previous_signature,
                                 std::string_view trailer) const {
  return sign_text("-TRAILER",
                   fmt::format("{}\n{}", previous_signature, compute_hash(trailer).to_hex()));
}

std::string Signer::sign_text(std::string_view algorithm_suffix, std::string_view text) const {
  const std::string string_to_sign = fmt::format("{}{}\n{}\n{}\n{}", kSigningAlgorithm,
                                                 algorithm_suffix, timestamp_, scope_, text);
  return compute_hmac(key_.get_view(), string_to_sign).to_hex();
}

Status add_signature(http::ClientRequest& request, const Credentials& credentials,
                     std::string_view region, WallTime time, std::string_view payload_hash) {
  ASSIGN_OR_RETURN(const http::Target target, http::parse_target(request.target));
  const std::string timestamp = http::format_time(kTimestampFormat, time);
  request.headers.set("x-amz-date", timestamp);
  request.headers.set("x-amz-content-sha256", std::string(payload_hash));
  if (!credentials.session_token.empty()) {
    request.headers.set("x-amz-security-token", credentials.session_token);
  }
  std::set<std::string> unique_names;
  for (const auto& [name, value] : request.headers.get_fields()) {
    unique_names.insert(absl::AsciiStrToLower(name));
  }
  unique_names.erase("authorization");
  const std::vector names(unique_names.begin(), unique_names.end());

  const Signer signer(credentials.secret_access_key, timestamp, region);
  const std::string signature = signer.sign_request(
      make_canonical_request(request.method, target, request.headers, names, payload_hash));
  request.headers.set(
      "Authorization",
      fmt::format("{} Credential={}/{}, SignedHeaders={}, Signature={}", kSigningAlgorithm,
                  credentials.access_key_id, signer.get_scope(), fmt::join(names, ";"), signature));
  return {};
}

}  // namespace blobpool::s3
