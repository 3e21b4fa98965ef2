#include "s3/client/aws_environment.h"

#include <absl/strings/match.h>

#include "base/errors.h"
#include "s3/client/aws_profiles.h"

namespace blobpool::s3 {

Result<StoreOptions> apply_aws_environment(StoreOptions options) {
  ASSIGN_OR_RETURN(const AwsProfiles profiles, AwsProfiles::load_files());
  const auto set_default = [](std::string& option, std::initializer_list<const char*> variables,
                              std::string_view property) {
    if (option.empty()) option = get_first_variable(variables);
    if (option.empty()) option = property;
  };
  set_default(options.endpoint, {"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"},
              profiles.get_s3_endpoint());
  if (options.tls_ca_file.empty()) options.tls_ca_file = profiles.get_ca_bundle();
  set_default(options.region, {"AWS_REGION", "AWS_DEFAULT_REGION"},
              profiles.get_property("region"));
  if (options.region.empty()) options.region = "us-east-1";
  return options;
}

bool is_instance_metadata_allowed(const StoreOptions& options) {
  const bool is_disabled =
      absl::EqualsIgnoreCase(get_first_variable({"AWS_EC2_METADATA_DISABLED"}), "true");
  return options.use_instance_metadata || (options.endpoint.empty() && !is_disabled);
}

}  // namespace blobpool::s3
