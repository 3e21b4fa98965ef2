#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "blobs/blob_store.h"
#include "support/store_fixture.h"

namespace blobpool::testing {

using Files = std::vector<std::pair<std::string, std::string>>;

std::string generate_content(std::size_t size, std::uint64_t seed);

/// The state that all pins of one test share.
struct FakeNamespace {
  Generation generation = 5;
  bool has_lease = true;
  bool accepts_deferred_uploads = false;
  std::map<BlobKey, Bytes> carried_blobs;
};

class FakePin final : public WritePin {
 public:
  explicit FakePin(FakeNamespace& owner) : owner_(owner) {}

  [[nodiscard]] Status check_lease() const override;
  [[nodiscard]] Generation get_generation() const override { return owner_.generation; }
  [[nodiscard]] bool add_blob(const BlobKey& key, Generation evidence) override;
  [[nodiscard]] bool defer_upload(const BlobKey& key, const ByteChain& content) override;
  [[nodiscard]] bool has_blob(const BlobKey& key) const { return blobs_.contains(key); }

 private:
  FakeNamespace& owner_;
  std::set<BlobKey> blobs_;
};

class BlobTest : public ::testing::Test {
 protected:
  static constexpr std::uint32_t kChunkSize = 256 * kKiB;
  static constexpr std::uint32_t kPackSize = 3 * kChunkSize;

  ~BlobTest() override { fixture_.time.stop(); }

  /// Adds a member's blob store, by default with kChunkSize and kPackSize.
  BlobStore& add_store(BlobStoreOptions options = {});
  std::unique_ptr<PartUploader> begin_upload(BlobStore& store);

  /// Appends each file in pieces of `piece_size` bytes.
  static Task<Status> write_files(PartUploader& uploader, Files files,
                                  std::size_t piece_size = 100'000);
  /// Also checks that every blob of the part is pinned.
  static Task<Result<UploadedPart>> finish_upload(PartUploader& uploader);
  Task<Result<UploadedPart>> upload_files(BlobStore& store, Files files,
                                          std::size_t piece_size = 100'000);
  /// Uploads and publishes a part, and releases its pin as a commit does.
  UploadedPart insert_part(BlobStore& store, Files files);
  /// Starts all uploads at once, each on `stores[index % stores.size()]`.
  std::vector<UploadedPart> upload_concurrently(std::vector<BlobStore*> stores,
                                                const std::vector<Files>& parts);

  Task<Result<std::string>> read_range(BlobStore& store, ManifestId id, std::string path,
                                       std::optional<ByteRange> range = std::nullopt);
  Result<std::string> read_file(BlobStore& store, const UploadedPart& part, std::string path,
                                std::optional<ByteRange> range = std::nullopt);
  /// Reads the part through a new store, whose caches are empty.
  void expect_stored_files(const UploadedPart& part, const Files& expected);

  [[nodiscard]] emulator::RequestCounts get_counts() const {
    return fixture_.bucket.get_report().total;
  }
  [[nodiscard]] std::uint64_t get_put_count() const;
  [[nodiscard]] std::uint64_t get_get_count() const;

  StoreFixture fixture_;
  FakeNamespace namespace_;
  std::vector<std::unique_ptr<BlobStore>> stores_;
};

}  // namespace blobpool::testing
