#include "s3/server/multipart_checksums.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "http/fields.h"

namespace blobpool::s3 {
namespace {

constexpr std::string_view kTypeHeader = "x-amz-checksum-type";
constexpr std::string_view kFullObject = "FULL_OBJECT";
constexpr std::string_view kComposite = "COMPOSITE";

std::string make_element_name(std::string_view algorithm) {
  return "Checksum" + absl::AsciiStrToUpper(algorithm);
}

Reply<> check_scheme(const ChecksumScheme& scheme) {
  if (scheme.type == kComposite || (scheme.type == kFullObject && is_crc(scheme.algorithm))) {
    return {};
  }
  return make_service_error(400, "InvalidRequest", "{}={} is invalid for algorithm={}", kTypeHeader,
                            scheme.type, scheme.algorithm);
}

/// Returns the base64 value, without the part count that follows a composite checksum.
Reply<std::string> combine_checksums(const ChecksumScheme& scheme,
                                     std::span<const OpenObject> parts) {
  const std::unique_ptr<Digest> digest = Digest::create(scheme.algorithm);
  for (const OpenObject& part : parts) {
    const auto encoded = find_field(part.info.metadata, make_checksum_header(scheme.algorithm));
    std::string binary;
    if (!encoded || !absl::Base64Unescape(*encoded, &binary)) {
      return make_service_error(400, "InvalidRequest", "a part has no checksum of algorithm={}",
                                scheme.algorithm);
    }
    scheme.type == kFullObject ? digest->append_crc(binary, part.info.size)
                               : digest->update(binary);
  }
  return absl::Base64Escape(digest->finish());
}

}  // namespace

Reply<ChecksumScheme> parse_checksum_scheme(const http::Headers& headers) {
  ChecksumScheme scheme{
      absl::AsciiStrToLower(headers.find("x-amz-checksum-algorithm").value_or(""))};
  if (scheme.algorithm.empty()) return scheme;
  if (!std::ranges::contains(kChecksumAlgorithms, scheme.algorithm)) {
    return make_service_error(501, "NotImplemented", "checksum algorithm={} is not supported",
                              scheme.algorithm);
  }
  scheme.type = headers.find(kTypeHeader)
                    .value_or(scheme.algorithm == "crc64nvme" ? kFullObject : kComposite);
  RETURN_IF_ERROR(check_scheme(scheme));
  return scheme;
}

void enable_part_checksums(const ChecksumScheme& scheme, Payload& payload) {
  for (const std::string_view algorithm : kChecksumAlgorithms) {
    if (is_crc(algorithm) || algorithm == scheme.algorithm) payload.enable_checksum(algorithm);
  }
}

bool matches_part_checksums(pugi::xml_node element, const ObjectInfo& part) {
  return std::ranges::all_of(kChecksumAlgorithms, [&](std::string_view algorithm) {
    const std::string_view expected = element.child_value(make_element_name(algorithm).c_str());
    return expected.empty() ||
           expected == find_field(part.metadata, make_checksum_header(algorithm));
  });
}

Reply<Metadata> verify_object_checksum(const http::Headers& headers, ChecksumScheme scheme,
                                       std::span<const OpenObject> parts) {
  std::uint64_t size = 0;
  for (const OpenObject& part : parts) size += part.info.size;
  if (const auto text = headers.find("x-amz-mp-object-size");
      text && http::parse_decimal(*text) != size) {
    return make_service_error(400, "InvalidRequest", "x-amz-mp-object-size={}, actual_size={}",
                              *text, size);
  }

  std::optional<std::string_view> expected;
  for (const std::string_view algorithm : kChecksumAlgorithms) {
    const std::optional<std::string_view> value = headers.find(make_checksum_header(algorithm));
    if (!value) continue;
    if (scheme.algorithm.empty()) {
      const bool is_composite = value->contains('-') || !is_crc(algorithm);
      scheme.algorithm = algorithm;
      scheme.type = headers.find(kTypeHeader).value_or(is_composite ? kComposite : kFullObject);
    }
    if (scheme.algorithm != algorithm ||
        headers.find(kTypeHeader).value_or(scheme.type) != scheme.type) {
      return make_service_error(400, "BadDigest", "the upload has algorithm={} and type={}",
                                scheme.algorithm, scheme.type);
    }
    expected = value;
  }
  if (scheme.algorithm.empty()) return Metadata();

  RETURN_IF_ERROR(check_scheme(scheme));
  ASSIGN_OR_RETURN(const std::string digest, combine_checksums(scheme, parts));
  const std::string actual =
      scheme.type == kFullObject ? digest : fmt::format("{}-{}", digest, parts.size());
  const std::string header = make_checksum_header(scheme.algorithm);
  if (expected && expected != actual && expected != digest) {
    return make_service_error(400, "BadDigest", "{}: expected={}, actual={}", header, *expected,
                              actual);
  }
  return Metadata{{header, actual}, {std::string(kTypeHeader), scheme.type}};
}

void add_checksum_elements(XmlElement parent, const Metadata& metadata) {
  for (const std::string_view algorithm : kChecksumAlgorithms) {
    if (const auto value = find_field(metadata, make_checksum_header(algorithm))) {
      parent.add_text(make_element_name(algorithm).c_str(), *value);
    }
  }
  if (const auto type = find_field(metadata, kTypeHeader)) parent.add_text("ChecksumType", *type);
}

}  // namespace blobpool::s3
