#include "store/s3/s3_store.h"

#include <gmock/gmock.h>

#include "http/fields.h"
#include "s3/signature.h"
#include "support/loopback_server.h"

namespace blobpool {
namespace {

using http::ServerResponse;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr std::string_view kDate = "Sun, 06 Nov 1994 08:49:37 GMT";

ServerResponse make_reply(int status, std::string body) {
  return {.status = status,
          .headers = {{"ETag", "\"tag\""},
                      {"Date", std::string(kDate)},
                      {"Last-Modified", std::string(kDate)}},
          .body = {Bytes(std::move(body))}};
}

ServerResponse make_error_reply(int status, std::string_view code) {
  return make_reply(status, fmt::format("<Error><Code>{}</Code></Error>", code));
}

/// Runs the store against scripted replies, including those that the emulator never gives.
class S3StoreTest : public ::testing::Test {
 protected:
  S3StoreTest() {
    setenv("AWS_ACCESS_KEY_ID", "test", 1);
    setenv("AWS_SECRET_ACCESS_KEY", "test-secret", 1);
    create_store({});
  }

  void create_store(StoreOptions options) {
    options.pool_url = "s3://bucket/pool";
    options.endpoint = testing::get_origin(*server_);
    store_ = S3Store::create(threads_, options).value();
  }

  Task<ServerResponse> handle_request(http::ServerRequest& request) {
    co_await read_all(*request.body, kMiB);
    const std::scoped_lock lock(mutex_);
    last_request_ = request;
    ServerResponse reply = replies_.front();
    if (replies_.size() > 1) replies_.pop_front();
    co_return reply;
  }

  template <typename T>
  T run_with_replies(std::deque<ServerResponse> replies, Task<T> task) {
    {
      const std::scoped_lock lock(mutex_);
      replies_ = std::move(replies);
    }
    return testing::run_blocking(threads_, std::move(task));
  }

  auto get_object(ServerResponse reply, std::optional<ByteRange> range = {}) {
    return run_with_replies({std::move(reply)}, store_->get_object({"key", range}, {}));
  }
  auto put_object(ServerResponse reply, PutRequest request = {.key = "key", .if_match = "\"old\""},
                  RequestOptions options = {}) {
    return run_with_replies({std::move(reply)}, store_->put_object(std::move(request), options));
  }
  auto list_objects(std::string body) {
    return run_with_replies({make_reply(200, std::move(body))}, store_->list_objects({}, {}));
  }
  auto delete_objects(std::string body) {
    return run_with_replies({make_reply(200, std::move(body))},
                            store_->delete_objects({"a", "b"}, {}));
  }
  auto check_rule(std::string_view rule, std::string_view versioning = "",
                  std::string_view object_lock = "", std::string_view encryption_rule = "") {
    return run_with_replies(
        {make_reply(200, fmt::format("<LifecycleConfiguration><Rule><ID>rule</ID><Status>Enabled"
                                     "</Status>{}</Rule></LifecycleConfiguration>",
                                     rule)),
         make_reply(
             200, fmt::format("<VersioningConfiguration>{}</VersioningConfiguration>", versioning)),
         make_reply(200, fmt::format("<ObjectLockConfiguration>{}</ObjectLockConfiguration>",
                                     object_lock)),
         make_reply(200, fmt::format("<ServerSideEncryptionConfiguration><Rule>{}</Rule>"
                                     "</ServerSideEncryptionConfiguration>",
                                     encryption_rule))},
        store_->check_bucket_settings(kNoDeadline));
  }
  std::string get_request_header(std::string_view name) {
    const std::scoped_lock lock(mutex_);
    return std::string(last_request_.headers.find(name).value_or(""));
  }

  IoThreads threads_{2, "test-io"};
  std::mutex mutex_;
  std::deque<ServerResponse> replies_;
  http::ServerRequest last_request_;
  std::unique_ptr<http::Server> server_ = testing::start_loopback_server(
      threads_, [this](auto& request) { return handle_request(request); });
  std::unique_ptr<S3Store> store_;
};

TEST_F(S3StoreTest, ClassifiesFailuresOfReadsAndWrites) {
  using enum ErrorCode;
  const std::vector<std::tuple<ServerResponse, ErrorCode, ErrorCode>> cases = {
      {make_error_reply(503, "SlowDown"), throttled, throttled},
      {make_reply(429, ""), throttled, throttled},
      {make_reply(503, "upstream reset"), throttled, outcome_unknown},
      {make_error_reply(301, "PermanentRedirect"), access_denied, access_denied},
      {make_reply(308, ""), access_denied, access_denied},
      {make_error_reply(307, "TemporaryRedirect"), storage_unavailable, storage_unavailable},
      {make_error_reply(400, "AuthorizationHeaderMalformed"), access_denied, access_denied},
      {make_error_reply(400, "KMS.DisabledException"), access_denied, access_denied},
      {make_error_reply(400, "ExpiredToken"), storage_unavailable, storage_unavailable},
      {make_error_reply(500, "InternalError"), storage_unavailable, outcome_unknown},
      {make_reply(504, "<html/>"), storage_unavailable, outcome_unknown},
      {make_error_reply(409, "ConditionalRequestConflict"), storage_unavailable, outcome_unknown},
      {{.is_dropped = true}, storage_unavailable, outcome_unknown},
      {{.status = 200}, storage_unavailable, outcome_unknown},
      {make_error_reply(404, "NoSuchKey"), not_found, precondition_failed},
      {make_error_reply(404, "NoSuchBucket"), access_denied, access_denied},
      {make_reply(404, "<html/>"), storage_unavailable, storage_unavailable},
      {make_error_reply(412, "PreconditionFailed"), precondition_failed, precondition_failed},
      {make_error_reply(400, "RequestTimeout"), storage_unavailable, storage_unavailable},
      {make_error_reply(400, "BadDigest"), storage_unavailable, storage_unavailable},
      {make_error_reply(403, "AccessDenied"), access_denied, access_denied},
      {make_error_reply(501, "NotImplemented"), storage_unavailable, outcome_unknown},
      {make_error_reply(405, "MethodNotAllowed"), storage_unavailable, outcome_unknown},
  };
  for (const auto& [reply, read_code, write_code] : cases) {
    SCOPED_TRACE(fmt::format("{} {}", reply.status, reply.body.bytes.flatten().get_view()));
    EXPECT_TRUE(has_error(get_object(reply), read_code));
    EXPECT_TRUE(has_error(put_object(reply), write_code));
  }
}

TEST_F(S3StoreTest, ReportsStatus501AsUnsupportedForProbesAndCopies) {
  const ServerResponse reply = make_error_reply(501, "NotImplemented");
  const auto probe = run_with_replies({reply}, store_->put_object({.key = "key", .if_absent = true},
                                                                  {.reports_unsupported = true}));
  EXPECT_TRUE(has_error(probe, ErrorCode::unsupported));
  const auto copy = run_with_replies(
      {reply}, store_->put_object({.key = "key", .copy_source = CopySource{"bucket/source"}}, {}));
  EXPECT_TRUE(has_error(copy, ErrorCode::unsupported));
}

TEST_F(S3StoreTest, ErrorNamesTheRegionOrLocationOfARedirect) {
  ServerResponse permanent = make_error_reply(301, "PermanentRedirect");
  permanent.headers.add("x-amz-bucket-region", "eu-west-1");
  EXPECT_THAT(get_object(permanent).error().message, HasSubstr("region=eu-west-1"));
  ServerResponse temporary = make_error_reply(307, "TemporaryRedirect");
  temporary.headers.add("Location", "https://store.invalid/key");
  EXPECT_THAT(get_object(temporary).error().message, HasSubstr("https://store.invalid/key"));
}

TEST_F(S3StoreTest, ReturnsExactlyTheRequestedRange) {
  ServerResponse partial = make_reply(206, "cde");
  partial.headers.add("Content-Range", "bytes 2-4/5");
  const GetReply reply = get_object(partial, ByteRange{2, 100}).value();
  EXPECT_EQ(reply.body, Bytes("cde"));
  EXPECT_EQ(reply.object_size, 5);
  EXPECT_EQ(reply.store_date.date, http::parse_date(kDate));
  EXPECT_EQ(get_object(make_reply(200, "abcde"), ByteRange{1, 2}).value().body, Bytes("bc"));
  EXPECT_TRUE(has_error(get_object(partial, ByteRange{1, 2}), ErrorCode::storage_unavailable));
  EXPECT_TRUE(has_error(get_object(partial), ErrorCode::storage_unavailable));
  EXPECT_TRUE(
      has_error(get_object(make_reply(200, ""), ByteRange{0, 1}), ErrorCode::invalid_range));
}

TEST_F(S3StoreTest, SendsChecksumAndEncryptionHeaders) {
  create_store({.server_side_encryption = "aws:kms", .kms_key_id = "alias/pool"});
  ASSERT_TRUE(put_object(make_reply(200, ""), {.key = "key", .body_crc32c = 0x01020304}));
  EXPECT_EQ(get_request_header("x-amz-checksum-crc32c"), "AQIDBA==");
  EXPECT_EQ(get_request_header("x-amz-content-sha256"), "UNSIGNED-PAYLOAD");
  EXPECT_EQ(get_request_header("x-amz-server-side-encryption-aws-kms-key-id"), "alias/pool");
  EXPECT_EQ(get_request_header("x-amz-server-side-encryption-bucket-key-enabled"), "true");
  EXPECT_THAT(get_request_header("Authorization"), HasSubstr("x-amz-checksum-crc32c;"));
}

TEST_F(S3StoreTest, AdoptsTheEtagFormThatTheStoreMatches) {
  const PutRequest request{.key = "key", .if_match = "\"old\""};
  const ServerResponse refusal = make_error_reply(412, "PreconditionFailed");
  EXPECT_TRUE(has_error(run_with_replies({refusal, make_error_reply(400, "InvalidArgument")},
                                         store_->put_object(request, {})),
                        ErrorCode::precondition_failed));
  EXPECT_TRUE(run_with_replies({refusal, make_reply(200, "")}, store_->put_object(request, {})));
  EXPECT_TRUE(put_object(make_reply(200, "")));
  EXPECT_EQ(get_request_header("If-Match"), "old");

  create_store({});
  EXPECT_TRUE(put_object(make_reply(200, "")));
  EXPECT_FALSE(put_object(refusal));
  EXPECT_EQ(get_request_header("If-Match"), "\"old\"");
}

TEST_F(S3StoreTest, ReportsConflictOnRequest) {
  EXPECT_TRUE(has_error(put_object(make_error_reply(409, "ConditionalRequestConflict"),
                                   {.key = "key", .if_absent = true, .reports_conflict = true}),
                        ErrorCode::conflict));
}

TEST_F(S3StoreTest, RefusesOnlyADefaultObjectLockRetention) {
  EXPECT_TRUE(check_rule("", "", "<ObjectLockEnabled>Enabled</ObjectLockEnabled>"));
  const auto refused = check_rule(
      "", "", "<Rule><DefaultRetention><Mode>COMPLIANCE</Mode></DefaultRetention></Rule>");
  EXPECT_THAT(refused.error().message, HasSubstr("Object Lock retention with mode=COMPLIANCE"));
}

TEST_F(S3StoreTest, AdoptsTheStoreClockAfterASkewError) {
  EXPECT_TRUE(get_object(make_error_reply(403, "RequestTimeTooSkewed")).error().is_transient());
  ASSERT_TRUE(get_object(make_reply(200, "")));
  EXPECT_TRUE(get_request_header("x-amz-date").starts_with("19941106"));
}

TEST_F(S3StoreTest, RenewalsKeepTheirOwnConnection) {
  for (const auto request_class :
       {RequestClass::upload, RequestClass::renewal, RequestClass::read, RequestClass::renewal}) {
    ASSERT_TRUE(put_object(make_reply(200, ""), {.key = "key"}, {request_class}));
  }
  EXPECT_EQ(server_->get_connection_count(), 2);
}

TEST_F(S3StoreTest, DecodesListingAndRefusesIncompleteOnes) {
  const ListReply page =
      list_objects(
          "<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>true</IsTruncated>"
          "<NextContinuationToken>next</NextContinuationToken>"
          "<Contents><Key>pool/a+%2B</Key><Size>7</Size></Contents>"
          "<CommonPrefixes><Prefix>pool%2Fb%2F</Prefix></CommonPrefixes></ListBucketResult>")
          .value();
  EXPECT_THAT(page.objects, ElementsAre(::testing::FieldsAre("a +", 7)));
  EXPECT_THAT(page.common_prefixes, ElementsAre("b/"));
  EXPECT_EQ(page.continuation_token, "next");
  for (const char* body :
       {"", "<Error/>", "<ListBucketResult><IsTruncated>false</IsTruncated>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"}) {
    EXPECT_TRUE(has_error(list_objects(body), ErrorCode::storage_unavailable)) << body;
  }
}

TEST_F(S3StoreTest, ReportsFailedKeysOfABatchDelete) {
  EXPECT_THAT(delete_objects("<DeleteResult><Error><Key>pool/b</Key><Code>InternalError</Code>"
                             "</Error></DeleteResult>")
                  .value()
                  .failed_keys,
              ElementsAre("b"));
  EXPECT_TRUE(delete_objects("<DeleteResult><Error><Key>pool/a</Key><Code>SlowDown</Code></Error>"
                             "</DeleteResult>")
                  .value()
                  .is_throttled);
  EXPECT_TRUE(has_error(delete_objects("<Error/>"), ErrorCode::outcome_unknown));
  EXPECT_TRUE(has_error(delete_objects("<DeleteResult>"), ErrorCode::outcome_unknown));
}

TEST_F(S3StoreTest, RefusesLifecycleRulesThatCanRemovePoolObjects) {
  const std::string expiry = "<Expiration><Days>30</Days></Expiration>";
  for (const std::string& rule :
       {"<Filter/>" + expiry, "<Prefix>po</Prefix>" + expiry,
        "<Filter><And><Prefix>pool/blobs/</Prefix></And></Filter>" + expiry,
        std::string("<Transition><StorageClass>GLACIER</StorageClass></Transition>")}) {
    EXPECT_TRUE(has_error(check_rule(rule), ErrorCode::unsupported)) << rule;
  }
  for (const std::string& rule :
       {"<Filter><Prefix>pool2/</Prefix></Filter>" + expiry, "<Filter><Tag/></Filter>" + expiry,
        std::string("<AbortIncompleteMultipartUpload/><NoncurrentVersionExpiration/>")}) {
    EXPECT_THAT(check_rule(rule).value(), IsEmpty()) << rule;
  }
}

TEST_F(S3StoreTest, ErrorWithStatus200IsNotAnEmptyLifecycleConfiguration) {
  const auto warnings = run_with_replies(
      {make_error_reply(200, "InternalError"), make_reply(200, "<VersioningConfiguration/>")},
      store_->check_bucket_settings(kNoDeadline));
  EXPECT_TRUE(has_error(warnings, ErrorCode::storage_unavailable));
}

TEST_F(S3StoreTest, SuspendedVersioningNeedsARuleThatRemovesAllDeleteMarkers) {
  const std::string suspended = "<Status>Suspended</Status>";
  const std::string removal =
      "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>";
  for (const std::string& rule : {std::string(), "<Prefix>pool/logs/</Prefix>" + removal})
    EXPECT_THAT(check_rule(rule, suspended).value(), ElementsAre(HasSubstr("delete marker")));
  EXPECT_THAT(check_rule("<Prefix>pool/</Prefix>" + removal, suspended).value(), IsEmpty());
}

TEST_F(S3StoreTest, WarnsAboutKmsWithoutABucketKey) {
  const std::string kms_rule =
      "<ApplyServerSideEncryptionByDefault><SSEAlgorithm>aws:kms</SSEAlgorithm>"
      "</ApplyServerSideEncryptionByDefault>";
  const auto has_warning = ElementsAre(HasSubstr("without a Bucket Key"));
  EXPECT_THAT(check_rule("", "", "", kms_rule).value(), has_warning);
  EXPECT_THAT(
      check_rule("", "", "", kms_rule + "<BucketKeyEnabled>true</BucketKeyEnabled>").value(),
      IsEmpty());
  create_store({.server_side_encryption = "aws:kms"});
  EXPECT_THAT(check_rule("", "", "", kms_rule).value(), IsEmpty());
  create_store({.server_side_encryption = "aws:kms:dsse"});
  EXPECT_THAT(check_rule("").value(), has_warning);
}

TEST_F(S3StoreTest, WarnsAboutVersioningAndUnreadableSettings) {
  EXPECT_THAT(check_rule("", "<Status>Enabled</Status>").value(),
              ElementsAre(HasSubstr("remain billed"), HasSubstr("delete marker")));
  const auto warnings = run_with_replies(
      {make_error_reply(403, "AccessDenied"), make_error_reply(501, "NotImplemented")},
      store_->check_bucket_settings(kNoDeadline));
  EXPECT_THAT(warnings.value(), ElementsAre(HasSubstr("lifecycle setting was not checked")));
}

}  // namespace
}  // namespace blobpool
