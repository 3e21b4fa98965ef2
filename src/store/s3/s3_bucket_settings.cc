#include "store/s3/s3_bucket_settings.h"

#include <optional>
#include <pugixml.hpp>

#include "base/errors.h"
#include "store/s3/s3_replies.h"

namespace blobpool {
namespace {

using Warnings = std::vector<std::string>;

/// `document` has no such setting if the bucket lacks the setting, or the store does not reveal it.
Task<Status> read_setting(s3::BucketClient& client, std::string name, const char* root_name,
                          TimePoint deadline, pugi::xml_document& document, Warnings& warnings) {
  const auto response = co_await client.send_request(
      {.request = {.target = client.get_address().get_bucket_target({{name, ""}}),
                   .deadline = deadline}});
  const Result<pugi::xml_node> root = response.and_then([&](const http::ClientResponse& reply) {
    return parse_document(document, reply.body.get_view(), root_name, s3::RequestKind::read);
  });
  // A store that does not know the subresource may list the bucket instead.
  if (root || !document.child("ListBucketResult").empty()) co_return Status();
  const Error& error = root.error();
  if (error.is_transient()) co_return make_error(error.code, "GET ?{}: {}", name, error.message);
  if (error.code != ErrorCode::not_found && error.code != ErrorCode::unsupported) {
    warnings.push_back(fmt::format("the bucket's {} setting was not checked: {}", name, error));
  }
  co_return Status();
}

bool has_text(pugi::xml_node parent, const char* name, std::string_view expected) {
  return parent.child_value(name) == expected;
}

/// Returns the key prefix of `rule`, unless the rule is disabled or needs a tag.
std::optional<std::string_view> get_rule_prefix(pugi::xml_node rule) {
  pugi::xml_node filter = rule.child("Filter").child("And");
  if (filter.empty()) filter = rule.child("Filter");
  // The pool's objects have no tags.
  if (!has_text(rule, "Status", "Enabled") || !filter.child("Tag").empty()) return std::nullopt;
  return (filter.child("Prefix").empty() ? rule : filter).child_value("Prefix");
}

bool can_match_pool(pugi::xml_node rule, std::string_view key_prefix) {
  const std::optional<std::string_view> prefix = get_rule_prefix(rule);
  return prefix && (prefix->starts_with(key_prefix) || key_prefix.starts_with(*prefix));
}

Status check_lifecycle_rule(pugi::xml_node rule, Warnings& warnings) {
  const std::string_view id = rule.child_value("ID");
  const auto make_rule_error = [id](std::string_view effect) {
    return make_error(ErrorCode::unsupported,
                      "the bucket's lifecycle rule id={:?} would {} objects that are still in use; "
                      "remove the rule, or restrict it to another prefix",
                      id, effect);
  };
  const pugi::xml_node expiration = rule.child("Expiration");
  if (!expiration.child("Days").empty() || !expiration.child("Date").empty()) {
    return make_rule_error("expire");
  }
  for (const pugi::xml_node transition : rule.children("Transition")) {
    const std::string_view storage_class = transition.child_value("StorageClass");
    if (storage_class == "GLACIER" || storage_class == "DEEP_ARCHIVE") {
      return make_rule_error("archive");
    }
    warnings.push_back(
        fmt::format("the bucket's lifecycle rule id={:?} moves the pool's objects to "
                    "storage_class={}, which has its own request and retrieval prices",
                    id, storage_class));
  }
  return {};
}

void check_versioning(pugi::xml_node versioning, pugi::xml_node lifecycle,
                      std::string_view key_prefix, Warnings& warnings) {
  const bool is_enabled = has_text(versioning, "Status", "Enabled");
  if (is_enabled) {
    warnings.emplace_back(
        "the bucket has versioning enabled: collected blobs remain billed as noncurrent versions, "
        "and every commit and lease renewal adds a version of a head (at least 28,800 a day for "
        "each member at the default lease), which can make the store throttle. Use a bucket that "
        "has never had versioning, or add a NoncurrentVersionExpiration rule of 1 day");
  }
  if (!is_enabled && !has_text(versioning, "Status", "Suspended")) return;
  for (const pugi::xml_node rule : lifecycle.children("Rule")) {
    const std::optional<std::string_view> prefix = get_rule_prefix(rule);
    if (prefix && key_prefix.starts_with(*prefix) &&
        has_text(rule.child("Expiration"), "ExpiredObjectDeleteMarker", "true")) {
      return;
    }
  }
  warnings.push_back(fmt::format(
      "the bucket has versioning status={}, so each collected blob leaves a delete marker forever, "
      "which slows listings. Add a lifecycle rule with ExpiredObjectDeleteMarker for prefix={:?}",
      versioning.child_value("Status"), key_prefix));
}

void check_encryption(pugi::xml_node default_rule, std::string_view requested_algorithm,
                      Warnings& warnings) {
  const std::string_view algorithm =
      requested_algorithm.empty()
          ? default_rule.child("ApplyServerSideEncryptionByDefault").child_value("SSEAlgorithm")
          : requested_algorithm;
  const bool has_bucket_key =
      algorithm == "aws:kms" &&
      (!requested_algorithm.empty() || has_text(default_rule, "BucketKeyEnabled", "true"));
  if (!algorithm.starts_with("aws:kms") || has_bucket_key) return;
  warnings.push_back(fmt::format(
      "the pool's objects get encryption={} without a Bucket Key, so every request calls KMS, and "
      "leases can lapse when the account exceeds its KMS quota. Use aws:kms with a Bucket Key: as "
      "the bucket's default, or through --server-side-encryption",
      algorithm));
}

}  // namespace

Task<Result<Warnings>> check_s3_bucket_settings(s3::BucketClient& client,
                                                std::string requested_encryption,
                                                TimePoint deadline) {
  Warnings warnings;
  pugi::xml_document lifecycle;
  CO_RETURN_IF_ERROR(co_await read_setting(client, "lifecycle", "LifecycleConfiguration", deadline,
                                           lifecycle, warnings));
  for (const pugi::xml_node rule : lifecycle.document_element().children("Rule")) {
    if (can_match_pool(rule, client.get_address().key_prefix)) {
      CO_RETURN_IF_ERROR(check_lifecycle_rule(rule, warnings));
    }
  }
  pugi::xml_document versioning;
  CO_RETURN_IF_ERROR(co_await read_setting(client, "versioning", "VersioningConfiguration",
                                           deadline, versioning, warnings));
  check_versioning(versioning.document_element(), lifecycle.document_element(),
                   client.get_address().key_prefix, warnings);
  pugi::xml_document object_lock;
  CO_RETURN_IF_ERROR(co_await read_setting(client, "object-lock", "ObjectLockConfiguration",
                                           deadline, object_lock, warnings));
  if (const auto retention =
          object_lock.document_element().child("Rule").child("DefaultRetention")) {
    co_return make_error(ErrorCode::unsupported,
                         "the bucket has a default Object Lock retention with mode={}, which would "
                         "keep every collected blob and every version of a head stored and billed; "
                         "remove the default retention, or use another bucket",
                         retention.child_value("Mode"));
  }
  pugi::xml_document encryption;
  CO_RETURN_IF_ERROR(co_await read_setting(
      client, "encryption", "ServerSideEncryptionConfiguration", deadline, encryption, warnings));
  check_encryption(encryption.document_element().child("Rule"), requested_encryption, warnings);
  co_return warnings;
}

}  // namespace blobpool
