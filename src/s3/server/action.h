#pragma once

#include <cstdint>

#include "http/url.h"
#include "s3/server/backend.h"

namespace blobpool::s3 {

/// The supported S3 operations.
enum class Action : std::uint8_t {
  // Reads.
  list_buckets,
  head_bucket,
  get_location,
  get_configuration,
  list_objects,
  list_versions,
  list_uploads,
  list_parts,
  get_object,
  head_object,
  get_tagging,
  // Writes.
  create_bucket,
  delete_bucket,
  put_configuration,
  delete_configuration,
  put_object,
  copy_object,
  delete_object,
  delete_objects,
  create_upload,
  upload_part,
  copy_part,
  complete_upload,
  abort_upload,
};

/// Returns the enumerator's name.
std::string_view get_action_name(Action action);

constexpr bool is_write(Action action) { return action >= Action::create_bucket; }

/// True if the request's body is object content.
constexpr bool has_content_payload(Action action) {
  return action == Action::put_object || action == Action::upload_part;
}

/// True if the action creates or replaces an object.
constexpr bool is_object_commit(Action action) {
  return action == Action::put_object || action == Action::copy_object ||
         action == Action::complete_upload;
}

/// Fails with NotImplemented for every other operation, so that PUT ?acl never overwrites an
/// object.
Reply<Action> find_action(std::string_view method, const http::Headers& headers,
                          const http::Target& target, const ObjectName& name);

}  // namespace blobpool::s3
