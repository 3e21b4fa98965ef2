#pragma once

#include <chrono>
#include <initializer_list>
#include <map>
#include <string>
#include <string_view>

#include "blobpool/result.h"

namespace blobpool::s3 {

/// The library has no timeout, so one stalled request or command would end all refreshes.
inline constexpr std::chrono::seconds kCredentialQueryTimeout{10};

/// Returns the first of the environment variables `names` that is not empty, or an empty string.
std::string get_first_variable(std::initializer_list<const char*> names);

/// The merged AWS configuration and credentials files, in the syntax that the AWS CLI accepts. The
/// parser of the AWS C libraries silently skips much of it (journal/aws-profile-files.md).
class AwsProfiles {
 public:
  /// Fails with `invalid_argument` if a file is malformed or unreadable, or if the profile that
  /// the environment selects does not exist.
  static Result<AwsProfiles> load_files();

  [[nodiscard]] const std::string& get_selected_name() const { return selected_name_; }
  /// The paths of both files, for error messages.
  [[nodiscard]] std::string describe_files() const;
  /// Returns a property of the selected profile, or an empty string.
  [[nodiscard]] std::string get_property(const std::string& name) const;
  /// The selected profile's endpoint for S3, or an empty string.
  [[nodiscard]] std::string get_s3_endpoint() const;
  /// AWS_CA_BUNDLE, the selected profile's ca_bundle, or an empty string.
  [[nodiscard]] std::string get_ca_bundle() const;

  /// Returns a configuration file for the AWS C libraries, in which every profile has `region` and
  /// the name that encode_name() gives.
  [[nodiscard]] std::string format_canonical_file(const std::string& region) const;
  /// Those libraries allow only some characters in a profile's name.
  static std::string encode_name(std::string_view name);

 private:
  /// A nested property has the name PARENT.CHILD.
  using Properties = std::map<std::string, std::string>;
  /// The type, such as "profile", and the name.
  using SectionId = std::pair<std::string, std::string>;

  Status merge_file(const std::string& path, bool is_credentials_file);
  [[nodiscard]] std::string get_property(const SectionId& section, const std::string& name) const;

  std::string config_path_;
  std::string credentials_path_;
  std::string selected_name_;
  std::map<SectionId, Properties> sections_;
};

}  // namespace blobpool::s3
