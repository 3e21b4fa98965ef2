#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "blobpool/member.h"
#include "filesystem/content/content_store.h"

namespace blobpool::filesystem {

/// A multiple of the chunk size, so that a streamed file has the same chunks as any other. A commit
/// does not read a stored file of this size or more that has only been appended to.
inline constexpr std::uint64_t kPieceSize = 4 * kMiB;

struct UploadContext {
  Runtime& runtime;
  Member& member;
  Journal& journal;
  ContentStore& contents;
  OutageMonitor& outages;
  /// Keeps the parts that are being staged below the member's limit of uploads.
  Semaphore staging_slots;
  /// For the pieces that are assembled from several extents, until the member's budget counts them.
  Semaphore buffer_memory;
  std::uint64_t upload_count = 0;
};

struct PartFile {
  std::string path;
  std::shared_ptr<FileContent> content;
};

/// See PartSpiller.
struct Spill {
  Future<Status> end;
  TimePoint start_time;
  bool is_overdue = false;
};

/// Uploads the files of one part while they are written.
///
/// That is only an optimization: the files keep their bytes, and finish() uploads whatever was not
/// streamed, has changed since, or was lost in a failure.
class PartUpload : public std::enable_shared_from_this<PartUpload> {
 public:
  /// `expected_size` is zero if it is unknown.
  explicit PartUpload(UploadContext& context, std::uint64_t expected_size = 0)
      : context_(context),
        id_(++context.upload_count),
        expected_size_(expected_size),
        progress_(context.runtime) {}

  [[nodiscard]] std::uint64_t get_expected_size() const { return expected_size_; }
  [[nodiscard]] std::uint64_t get_written_size() const { return written_size_; }
  void record_write(std::uint64_t byte_count) { written_size_ += byte_count; }

  /// Starts the upload of the file's new whole chunks, and of the rest too if `is_complete`.
  void stream_file(FileContent& content, bool is_complete);
  /// Slows a writer to the speed of the upload, until that is overdue. The spool then takes the
  /// bytes, because an engine may ignore a failed write.
  Task<> wait_for_backlog(Caller caller);
  [[nodiscard]] bool is_overdue() const { return is_overdue_ && backlog_size_ > 0; }
  /// Since when the stream has made no progress. That is now if it has nothing to upload.
  [[nodiscard]] TimePoint get_progress_time() const;

  /// Makes one attempt, and may be repeated.
  Task<Result<std::shared_ptr<const StagedPart>>> finish(std::vector<PartFile> files);

  /// The spill that has taken the part's earlier bytes, or null. finish() waits for it, and does
  /// not cache the later bytes, which would displace the whole cache.
  std::shared_ptr<Spill> previous_spill;

 private:
  struct Piece {
    std::uint64_t scratch_id = 0;
    std::vector<Extent> extents;
    std::uint64_t size = 0;
  };

  /// False if a copy of `content` has since extended the scratch file that both share.
  [[nodiscard]] bool has_streamed_prefix(const FileContent& content) const;
  void queue_piece(std::uint64_t scratch_id, const FileContent& content, ByteRange range);
  Task<> run_stream();
  Task<Status> send_pieces();
  Task<Result<std::shared_ptr<PartWriter>>> begin_part();
  Task<Status> append_piece(PartWriter& writer, std::vector<Extent> extents);
  Task<Result<std::shared_ptr<const StagedPart>>> write_part(std::vector<PartFile> files);
  Task<Status> write_file(PartWriter& writer, const PartFile& file, bool is_streamed);

  UploadContext& context_;
  std::uint64_t id_;
  std::uint64_t expected_size_;
  std::uint64_t written_size_ = 0;
  Condition progress_;
  std::shared_ptr<PartWriter> writer_;
  std::deque<Piece> pieces_;
  std::uint64_t backlog_size_ = 0;
  TimePoint progress_time_;
  std::uint64_t scratch_file_count_ = 0;
  /// By StreamedPrefix::body_id.
  std::map<std::uint64_t, std::uint64_t> body_sizes_;
  bool is_overdue_ = false;
  bool is_stream_running_ = false;
  bool has_stream_failed_ = false;
  /// A file has grown after it seemed complete, so further guesses would upload garbage too.
  bool has_outdated_tail_ = false;
  bool can_link_files_ = true;
  bool is_finishing_ = false;
};

}  // namespace blobpool::filesystem
