#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "s3/object_model.h"
#include "s3/server/chunked_decoder.h"
#include "s3/server/digest.h"

namespace blobpool::s3 {

/// The limit of one PUT or one part on Amazon S3.
inline constexpr std::uint64_t kMaxPayloadSize = 5 * kGiB;

/// The outcome of reading a payload to its end.
struct PayloadSummary {
  std::uint64_t size = 0;
  /// Binary, by algorithm.
  std::map<std::string, std::string> digests;
  std::optional<ServiceError> failure;
};

/// A request body without its aws-chunked framing. The read that would report its end fails
/// instead if the size, the signed hash, Content-MD5 or a checksum does not match.
class Payload final : public ByteSource {
 public:
  /// `request` must outlive the payload. Without `has_checksum_headers`, x-amz-checksum-* headers
  /// describe something other than this body.
  static Reply<std::unique_ptr<Payload>> open(const http::ServerRequest& request,
                                              const http::Headers& headers,
                                              const Authentication& authentication,
                                              bool has_checksum_headers);
  explicit Payload(ByteSource& source) : source_(source) {}

  /// Call these two before the first read.
  void enable_md5() { add_digest("md5"); }
  /// Makes get_checksum_headers() include the algorithm, even if the client has sent no value.
  void enable_checksum(std::string_view algorithm);
  Task<Result<Bytes>> read_next() override;
  void set_consumer(ByteConsumer* consumer) override { source_.set_consumer(consumer); }

  /// Why a read failed, with the S3 error code that an Error cannot hold.
  [[nodiscard]] const std::optional<ServiceError>& get_failure() const { return failure_; }
  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  /// These two are valid at the end of the body. The MD5 is binary, and empty unless enabled.
  [[nodiscard]] std::string get_md5() const;
  [[nodiscard]] Metadata get_checksum_headers() const;

  [[nodiscard]] PayloadSummary get_summary() const;
  /// Replaces the reads, for a body that another process has read and verified.
  void set_summary(const PayloadSummary& summary);

 private:
  struct Expectation {
    std::string algorithm;
    std::string header;
    /// Absent until the trailer has arrived.
    std::optional<std::string> value;
  };
  struct DigestState {
    std::unique_ptr<Digest> digest;
    std::string value;
  };

  void add_digest(const std::string& algorithm);
  void add_expectation(Expectation expectation);
  Reply<> expect_checksums(const http::Headers& headers);
  Task<Reply<Bytes>> read_verified();
  Reply<> verify_body();

  ByteSource& source_;
  std::optional<ChunkedDecoder> decoder_;
  std::optional<std::uint64_t> announced_size_;
  std::uint64_t size_ = 0;
  std::map<std::string, DigestState> digests_;
  std::set<std::string> checksum_algorithms_;
  std::vector<Expectation> expectations_;
  std::optional<ServiceError> failure_;
  bool is_finished_ = false;
};

}  // namespace blobpool::s3
