#include <gmock/gmock.h>

#include <boost/asio/steady_timer.hpp>
#include <fstream>

#include "s3/client/aws_environment.h"
#include "s3/client/bucket_address.h"
#include "s3/client/credential_cache.h"
#include "support/loopback_server.h"

namespace blobpool::s3 {
namespace {

std::string get_object_url(StoreOptions options) {
  if (options.region.empty()) options.region = "eu-west-1";
  const BucketAddress address = resolve_bucket_address(options).value();
  return address.origin.to_string() + address.get_object_target("key");
}

TEST(BucketAddressTest, SelectsAddressingStyle) {
  EXPECT_EQ(get_object_url({.pool_url = "s3://bucket/a b/c/"}),
            "https://bucket.s3.eu-west-1.amazonaws.com/a%20b/c/key");
  EXPECT_EQ(get_object_url({.pool_url = "s3://my.bucket", .region = "cn-north-1"}),
            "https://s3.cn-north-1.amazonaws.com.cn/my.bucket/key");
  EXPECT_EQ(get_object_url({.pool_url = "s3://bucket/p", .endpoint = "http://store:9000"}),
            "http://store:9000/bucket/p/key");
  EXPECT_EQ(
      get_object_url(
          {.pool_url = "s3://bucket/p", .endpoint = "https://store", .use_virtual_host = true}),
      "https://bucket.store/p/key");
}

TEST(BucketAddressTest, LocationIsCanonical) {
  EXPECT_EQ(resolve_bucket_address({"s3://bucket/p//", "", "region"})->get_location(),
            "s3://bucket/p");
  EXPECT_EQ(resolve_bucket_address({"s3://bucket/", "", "region"})->get_location(), "s3://bucket");
}

TEST(BucketAddressTest, RefusesMalformedPoolUrls) {
  for (const char* url : {"", "bucket/p", "s3://", "s3:///p", "s3://a@b/p", "s3://b/p//q",
                          "s3://b/../p", "s3://b/p\n"}) {
    EXPECT_TRUE(has_error(resolve_bucket_address({url, "", "region"}), ErrorCode::invalid_argument))
        << url;
  }
}

/// Runs each test with an empty AWS environment and a private profile file.
class AwsEnvironmentTest : public ::testing::Test {
 protected:
  void SetUp() override {
    for (char** entry = environ; *entry != nullptr; ++entry) {
      const std::string_view text = *entry;
      const std::size_t separator = text.find('=');
      if (text.starts_with("AWS_"))
        saved_.emplace(text.substr(0, separator), text.substr(separator + 1));
    }
    for (const auto& [name, value] : saved_) unsetenv(name.c_str());
    set_variable("AWS_EC2_METADATA_DISABLED", "true");
    set_variable("AWS_CONFIG_FILE", config_file_);
    set_variable("AWS_SHARED_CREDENTIALS_FILE", config_file_ + ".absent");
  }
  void TearDown() override {
    for (const std::string& name : set_names_) unsetenv(name.c_str());
    for (const auto& [name, value] : saved_) setenv(name.c_str(), value.c_str(), 1);
    std::filesystem::remove(config_file_);
  }
  void set_variable(const std::string& name, const std::string& value) {
    set_names_.push_back(name);
    setenv(name.c_str(), value.c_str(), 1);
  }
  static Result<ExpiringCredentials> fetch_local_credentials() {
    return fetch_credentials({.region = "us-east-1"}, {});
  }

  const std::string config_file_ = fmt::format("{}/aws_config_{}", ::testing::TempDir(), getpid());
  std::map<std::string, std::string> saved_;
  std::vector<std::string> set_names_;
};

TEST_F(AwsEnvironmentTest, VariablesPrecedeTheSelectedProfile) {
  std::ofstream(config_file_) << "[profile p]\nregion = eu-north-1\n"
                                 "aws_access_key_id = profile-key\naws_secret_access_key = s\n";
  set_variable("AWS_PROFILE", "p");
  EXPECT_EQ(apply_aws_environment({})->region, "eu-north-1");
  EXPECT_EQ(fetch_local_credentials().value().credentials.access_key_id, "profile-key");

  set_variable("AWS_REGION", "ap-south-1");
  set_variable("AWS_ACCESS_KEY_ID", "variable-key");
  set_variable("AWS_SECRET_ACCESS_KEY", "s");
  EXPECT_EQ(apply_aws_environment({})->region, "ap-south-1");
  EXPECT_EQ(fetch_local_credentials().value().credentials.access_key_id, "variable-key");
}

TEST_F(AwsEnvironmentTest, RunsCredentialProcess) {
  std::ofstream(config_file_) << R"([default]
credential_process = echo '{"Version":1,"AccessKeyId":"process-key","SecretAccessKey":"s","SessionToken":"token","Expiration":"2100-01-01T00:00:00Z"}'
)";
  const ExpiringCredentials fetched = fetch_local_credentials().value();
  EXPECT_EQ(fetched.credentials.session_token, "token");
  EXPECT_EQ(fetched.expires_at, WallTime(std::chrono::sys_days(std::chrono::year(2100) / 1 / 1)));
}

TEST_F(AwsEnvironmentTest, ReadsEveryCredentialsFileSyntaxOfTheAwsCli) {
  set_variable("AWS_SHARED_CREDENTIALS_FILE", config_file_);
  set_variable("AWS_CONFIG_FILE", "/dev/null");
  set_variable("AWS_PROFILE", "équipe data");
  for (const char* text : {
           "[équipe data]\n  aws_access_key_id = key\n  aws_secret_access_key = a:b=\n",
           "[équipe data]\nAWS_ACCESS_KEY_ID=key\nAws_Secret_Access_Key=a:b=",
           "[équipe data]\naws_access_key_id: key\n; comment\naws_secret_access_key : a:b=\n",
           ("\xEF\xBB\xBF[équipe data] # comment\r\naws_access_key_id = key # comment\r\n\r\n"
            "aws_secret_access_key\t=\ta:b=\r\n"),
           "[DEFAULT]\naws_access_key_id = key\n  [équipe data]\naws_secret_access_key = a:b=\n",
       }) {
    std::ofstream(config_file_) << text;
    const Result<ExpiringCredentials> fetched = fetch_local_credentials();
    ASSERT_TRUE(fetched) << text << fetched.error().message;
    EXPECT_THAT(fetched->credentials, ::testing::FieldsAre("key", "a:b=", "")) << text;
  }
}

TEST_F(AwsEnvironmentTest, MalformedFileIsNamedWithoutItsContent) {
  std::ofstream(config_file_) << "[default]\naws_secret_access_key hidden\n";
  const std::string message = apply_aws_environment({}).error().message;
  EXPECT_THAT(message, ::testing::HasSubstr(fmt::format("file={:?} line=2", config_file_)));
  EXPECT_FALSE(message.contains("hidden"));
}

TEST_F(AwsEnvironmentTest, ReadsEndpointAndCaBundle) {
  std::ofstream(config_file_) << "[profile \"a b\"]\nca_bundle = profile.pem\nservices = local\n"
                                 "endpoint_url = http://127.0.0.1:1\n"
                                 "[services local]\ns3 =\n  endpoint_url = http://127.0.0.1:2\n";
  set_variable("AWS_DEFAULT_PROFILE", "a b");
  EXPECT_EQ(apply_aws_environment({})->endpoint, "http://127.0.0.1:2");
  EXPECT_EQ(apply_aws_environment({})->tls_ca_file, "profile.pem");
  set_variable("AWS_CA_BUNDLE", "variable.pem");
  EXPECT_EQ(apply_aws_environment({})->tls_ca_file, "variable.pem");
  EXPECT_EQ(apply_aws_environment({.tls_ca_file = "flag.pem"})->tls_ca_file, "flag.pem");
}

// The library creates no web identity provider without a region. Selection sends no request.
TEST_F(AwsEnvironmentTest, WebIdentityUsesTheRegionOption) {
  set_variable("AWS_WEB_IDENTITY_TOKEN_FILE", "/dev/null");
  set_variable("AWS_ROLE_ARN", "arn:aws:iam::000000000000:role/member");
  EXPECT_EQ(select_credential_source({.region = "eu-west-1"}).value().name, "web_identity");
  EXPECT_FALSE(select_credential_source({}));
}

TEST_F(AwsEnvironmentTest, SelectsRoleWithSourceProfile) {
  std::ofstream(config_file_) << "[default]\nrole_arn = arn:aws:iam::000000000000:role/member\n"
                                 "source_profile = a b\n[profile 'a b']\n"
                                 "aws_access_key_id = key\naws_secret_access_key = s\n";
  EXPECT_EQ(select_credential_source({.region = "eu-west-1"}).value().name, "profile");
}

/// Adds a container credentials endpoint on a loopback port.
class ContainerCredentialsTest : public AwsEnvironmentTest {
 protected:
  void SetUp() override {
    AwsEnvironmentTest::SetUp();
    set_variable("AWS_CONTAINER_CREDENTIALS_FULL_URI", testing::get_origin(*server_) + "/role");
  }

  Task<http::ServerResponse> handle_request() {
    while (is_stalled_) {
      asio::steady_timer timer(co_await asio::this_coro::executor, 10ms);
      co_await timer.async_wait(asio::use_awaitable);
    }
    co_return http::ServerResponse{
        .body = {Bytes(std::string(
            R"({"AccessKeyId": "container-key", "SecretAccessKey": "s", "Token": "token",)"
            R"( "Expiration": "2100-01-01T00:00:00Z"})"))}};
  }

  std::atomic<bool> is_stalled_ = false;
  IoThreads threads_{1, "test-io"};
  std::unique_ptr<http::Server> server_ = testing::start_loopback_server(
      threads_, [this](auto& /*request*/) { return handle_request(); });
};

TEST_F(ContainerCredentialsTest, FailedSourceIsNotReplacedByTheNextIdentity) {
  EXPECT_EQ(fetch_local_credentials().value().credentials.access_key_id, "container-key");
  std::ofstream(config_file_) << "[default]\ncredential_process = false\n";
  EXPECT_TRUE(has_error(fetch_local_credentials(), ErrorCode::storage_unavailable));
}

TEST_F(ContainerCredentialsTest, AbsentProfileIsNotReplacedByTheNextIdentity) {
  set_variable("AWS_PROFILE", "absent");
  EXPECT_TRUE(has_error(apply_aws_environment({}), ErrorCode::invalid_argument));
  EXPECT_THAT(fetch_local_credentials().error_or(Error{}).message,
              ::testing::HasSubstr("profile=\"absent\""));
}

TEST_F(ContainerCredentialsTest, IncompleteSourceIsNotReplacedByTheNextIdentity) {
  const auto get_error_message = [] {
    return select_credential_source({.region = "us-east-1"}).error_or(Error{}).message;
  };
  for (const auto& [properties, expected] : std::map<std::string, std::string>{
           {"aws_access_key_id = key", "without aws_secret_access_key"},
           {"role_arn = role", "source=profile"},
           {"role_arn = role\nsource_profile = absent", "source=profile"},
           {"web_identity_token_file = /dev/null", "without AWS_ROLE_ARN"},
           {"role_arn = role\nweb_identity_token_file = /dev/null/absent", "is not readable"},
           {"sso_account_id = 1", "source=sso"}}) {
    std::ofstream(config_file_) << "[default]\n" << properties;
    EXPECT_THAT(get_error_message(), ::testing::HasSubstr(expected)) << properties;
  }
  set_variable("AWS_SECRET_ACCESS_KEY", "s");
  EXPECT_THAT(get_error_message(), ::testing::HasSubstr("without AWS_ACCESS_KEY_ID"));
}

TEST_F(ContainerCredentialsTest, StalledSourceTimesOutAndIsQueriedAgain) {
  is_stalled_ = true;
  const Result<ExpiringCredentials> stalled = fetch_local_credentials();
  is_stalled_ = false;
  ASSERT_TRUE(has_error(stalled, ErrorCode::storage_unavailable));
  EXPECT_THAT(stalled.error().message, ::testing::HasSubstr("source=container failed: timeout"));
  EXPECT_EQ(fetch_local_credentials().value().credentials.session_token, "token");
}

TEST_F(ContainerCredentialsTest, QueryThatCannotStartReportsItsCause) {
  set_variable("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", config_file_ + ".absent");
  const Result<ExpiringCredentials> result = fetch_local_credentials();
  ASSERT_TRUE(has_error(result, ErrorCode::storage_unavailable));
  EXPECT_THAT(result.error().message, ::testing::HasSubstr("token file"));
}

TEST_F(AwsEnvironmentTest, MissingCredentialsAreAPermanentError) {
  EXPECT_TRUE(has_error(fetch_local_credentials(), ErrorCode::access_denied));
}

TEST_F(AwsEnvironmentTest, InstanceMetadataNeedsARequestWithEndpointOrVariable) {
  EXPECT_FALSE(is_instance_metadata_allowed({}));
  EXPECT_TRUE(is_instance_metadata_allowed({.use_instance_metadata = true}));
  set_variable("AWS_EC2_METADATA_DISABLED", "false");
  EXPECT_TRUE(is_instance_metadata_allowed({}));
  EXPECT_FALSE(is_instance_metadata_allowed({.endpoint = "http://127.0.0.1"}));
}

TEST(CredentialCacheTest, ServesPreviousCredentialsWhileARefreshFailsOrBlocks) {
  IoThreads threads(1, "test-io");
  std::promise<void> is_blocked;
  std::promise<void> is_released;
  CredentialCache cache([&, fetch_count = 0](const auto&) mutable -> Result<ExpiringCredentials> {
    if (++fetch_count == 1) return ExpiringCredentials{{"key"}};
    if (fetch_count == 3) {
      is_blocked.set_value();
      is_released.get_future().wait();
    }
    return make_error(ErrorCode::storage_unavailable, "outage");
  });
  cache.request_refresh();
  is_blocked.get_future().wait();
  const auto credentials = testing::run_blocking(threads, cache.get_credentials(kNoDeadline));
  is_released.set_value();
  EXPECT_EQ(credentials.value().access_key_id, "key");
}

}  // namespace
}  // namespace blobpool::s3
