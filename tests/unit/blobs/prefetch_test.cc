#include "base/concurrency.h"
#include "blob_fixture.h"

namespace blobpool::testing {
namespace {

class PrefetchTest : public BlobTest {
 protected:
  static constexpr std::size_t kPartCount = 100;

  PrefetchTest() {
    for (std::uint64_t seed = 0; seed < kPartCount; ++seed)
      files_.push_back({{"a", generate_content(300, seed)}, {"b", generate_content(2000, ~seed)}});
    parts_ = upload_concurrently({&add_store()}, files_);
    for (const UploadedPart& part : parts_) ids_.push_back(part.manifest_id);
  }

  std::vector<Files> files_;
  std::vector<UploadedPart> parts_;
  std::vector<ManifestId> ids_;
  BlobStore& store_ = add_store();
};

TEST_F(PrefetchTest, PartsOfOnePackShareTheirGets) {
  const std::uint64_t initial_count = get_get_count();
  fixture_.runtime.spawn(store_.prefetch_manifests(ids_));
  fixture_.time.run_for(1ms);

  for (const auto& [part, files] : std::views::zip(parts_, files_)) {
    for (const auto& [path, content] : files) EXPECT_TRUE(read_file(store_, part, path) == content);
  }
  EXPECT_LE(get_get_count() - initial_count, 4);
}

TEST_F(PrefetchTest, DamageAffectsOnlyItsOwnPart) {
  const auto corrupt_byte = [this](const BlobKey& blob, std::uint64_t offset) {
    std::string body(fixture_.bucket.find_body(make_blob_key(blob)).value().get_view());
    body.at(offset) ^= 1;
    fixture_.bucket.put_body(make_blob_key(blob), Bytes(body));
  };
  const ChunkLocation location = parts_[50].manifest->files[0].chunks[0].location;
  corrupt_byte(location.blob, location.offset);
  fixture_.time.run(store_.prefetch_manifests(ids_));
  EXPECT_TRUE(has_error(read_file(store_, parts_[50], "a"), ErrorCode::corrupt));

  corrupt_byte(ids_[60].blob, ids_[60].offset + 10);
  BlobStore& other_store = add_store();
  fixture_.time.run(other_store.prefetch_manifests(ids_));
  for (std::size_t index = 0; index < kPartCount; ++index)
    EXPECT_EQ(read_file(other_store, parts_[index], "b").has_value(), index != 60);
}

}  // namespace
}  // namespace blobpool::testing
