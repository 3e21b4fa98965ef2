#include "filesystem/commit/part_upload.h"

#include "filesystem/store_retry.h"

namespace blobpool::filesystem {
namespace {

// Streaming less would save under a millisecond.
constexpr std::uint64_t kMinStreamedTailSize = 64 * kKiB;
constexpr std::uint64_t kMaxBacklogSize = 64 * kMiB;

/// Returns the spool file that has all of a piece, or null.
const SpoolFile* find_spool_file(const std::vector<Extent>& extents) {
  return extents.size() == 1 ? extents.front().get_source<SpoolFile>() : nullptr;
}

/// Whether a hole contains a whole piece, wherever the pieces begin.
bool has_large_hole(const FileContent& content) {
  return std::ranges::any_of(content.get_extents({0, content.get_size()}),
                             [](const Extent& extent) {
                               return std::holds_alternative<std::monostate>(extent.source) &&
                                      extent.range.length >= 2 * kPieceSize;
                             });
}

}  // namespace

void PartUpload::stream_file(FileContent& content, bool is_complete) {
  if (has_stream_failed_ || is_finishing_ || !content.is_sequential() ||
      written_size_ < kPieceSize) {
    return;
  }
  StreamedPrefix& streamed = content.streamed;
  if (!has_streamed_prefix(content)) streamed = {id_, scratch_file_count_++};
  for (; streamed.body_size + kPieceSize <= content.get_size(); streamed.body_size += kPieceSize) {
    queue_piece(streamed.body_id, content, {streamed.body_size, kPieceSize});
  }
  body_sizes_[streamed.body_id] = streamed.body_size;
  const std::uint64_t tail_size = content.get_size() - streamed.body_size;
  has_outdated_tail_ = has_outdated_tail_ || streamed.has_outdated_tail;
  if (is_complete && !has_outdated_tail_ && !streamed.tail_id &&
      tail_size >= kMinStreamedTailSize) {
    streamed.tail_id = scratch_file_count_++;
    queue_piece(*streamed.tail_id, content, {streamed.body_size, tail_size});
  }
}

bool PartUpload::has_streamed_prefix(const FileContent& content) const {
  const StreamedPrefix& streamed = content.streamed;
  return streamed.upload_id == id_ && body_sizes_.at(streamed.body_id) == streamed.body_size;
}

void PartUpload::queue_piece(std::uint64_t scratch_id, const FileContent& content,
                             ByteRange range) {
  progress_time_ = get_progress_time();
  pieces_.push_back({scratch_id, content.get_extents(range), range.length});
  backlog_size_ += range.length;
  progress_.notify_all();
  if (std::exchange(is_stream_running_, true)) return;
  context_.runtime.spawn([self = shared_from_this()] { return self->run_stream(); });
}

Task<> PartUpload::wait_for_backlog(Caller caller) {
  if (is_overdue_) co_return;
  is_overdue_ = !co_await context_.outages.wait_until(
      caller, progress_time_, progress_, [this] { return backlog_size_ <= kMaxBacklogSize; });
}

TimePoint PartUpload::get_progress_time() const {
  return backlog_size_ > 0 || has_stream_failed_ ? progress_time_ : context_.runtime.get_time();
}

Task<> PartUpload::run_stream() {
  while (!pieces_.empty()) {
    if (const Status status = co_await send_pieces(); !status) {
      log_event(LogLevel::debug, "mount_stream_failed", "{}", status.error());
      has_stream_failed_ = true;
      writer_.reset();
      pieces_.clear();
      backlog_size_ = 0;
    }
  }
  is_stream_running_ = false;
  progress_.notify_all();
}

Task<Result<std::shared_ptr<PartWriter>>> PartUpload::begin_part() {
  CO_ASSIGN_OR_RETURN(std::shared_ptr<PartWriter> writer, co_await context_.member.begin_part());
  if (!previous_spill) writer->enable_caching();
  writer->set_expected_size(expected_size_);
  co_return writer;
}

Task<Status> PartUpload::append_piece(PartWriter& writer, std::vector<Extent> extents) {
  if (const SpoolFile* file = find_spool_file(extents))
    co_return co_await writer.append_local_chunk(file->get_file(), extents.front().range);
  std::uint64_t read_size = 0;
  for (const Extent& extent : extents) {
    if (extent.get_source<const MemoryBlock>() == nullptr) read_size += extent.range.length;
  }
  std::optional<Semaphore::Permit> memory = context_.buffer_memory.try_acquire(read_size);
  if (!memory && read_size > 0) {
    // The holders may be waiting for the memory of this writer's unfilled packs.
    CO_RETURN_IF_ERROR(co_await writer.flush_chunks());
    memory = co_await context_.buffer_memory.acquire(read_size);
  }
  CO_ASSIGN_OR_RETURN(const ByteChain bytes,
                      co_await context_.contents.read_extents(std::move(extents)));
  for (const Bytes& segment : bytes.get_segments())
    CO_RETURN_IF_ERROR(co_await writer.append_bytes(segment));
  co_return Status();
}

Task<Status> PartUpload::send_pieces() {
  if (!writer_) {
    CO_ASSIGN_OR_RETURN(writer_, co_await begin_part());
  }
  while (!pieces_.empty()) {
    const Piece piece = std::move(pieces_.front());
    pieces_.pop_front();
    CO_RETURN_IF_ERROR(co_await writer_->write_scratch_file(piece.scratch_id, {}));
    CO_RETURN_IF_ERROR(co_await append_piece(*writer_, piece.extents));
    // An idle stream must hold none of the member's upload memory.
    if (find_spool_file(piece.extents) == nullptr)
      CO_RETURN_IF_ERROR(co_await writer_->flush_chunks());
    backlog_size_ -= piece.size;
    is_overdue_ = false;
    progress_time_ = context_.runtime.get_time();
    progress_.notify_all();
  }
  co_return Status();
}

Task<Result<std::shared_ptr<const StagedPart>>> PartUpload::finish(std::vector<PartFile> files) {
  is_finishing_ = true;
  progress_.notify_all();
  co_await progress_.wait_until([this] { return !is_stream_running_; });
  if (previous_spill) co_await previous_spill->end.wait();
  auto part = convert_denied_access(co_await write_part(files));
  // A snapshot's part, or a replica that has been dropped, can be read but not linked.
  if (!part && !part.error().is_transient() && std::exchange(can_link_files_, false)) {
    part = co_await write_part(std::move(files));
  }
  co_return part;
}

Task<Result<std::shared_ptr<const StagedPart>>> PartUpload::write_part(
    std::vector<PartFile> files) {
  std::shared_ptr<PartWriter> writer = std::exchange(writer_, nullptr);
  const bool has_scratch_files = writer != nullptr;
  if (!writer) {
    CO_ASSIGN_OR_RETURN(writer, co_await begin_part());
  }
  // The GET of the manifest then brings the smallest files with it.
  std::ranges::stable_sort(files, std::greater(),
                           [](const PartFile& file) { return file.content->get_size(); });
  for (const PartFile& file : files) {
    const bool is_streamed = has_scratch_files && has_streamed_prefix(*file.content);
    CO_RETURN_IF_ERROR(co_await write_file(*writer, file, is_streamed));
  }
  co_return co_await writer->finish();
}

Task<Status> PartUpload::write_file(PartWriter& writer, const PartFile& file, bool is_streamed) {
  // A commit of an earlier version may replace the extents of `file.content` meanwhile.
  const FileContent content = *file.content;
  for (const Extent& extent : content.get_extent_map() | std::views::values) {
    if (auto* spool_file = extent.get_source<SpoolFile>()) spool_file->seal_file();
  }
  // The holes of a sparse file share one piece, which is hashed once.
  const std::vector<Extent> hole{{.range = {0, kPieceSize}}};
  std::optional<std::uint64_t> hole_id;
  if (has_large_hole(content)) {
    hole_id = scratch_file_count_++;
    CO_RETURN_IF_ERROR(co_await writer.write_scratch_file(*hole_id, {}));
    CO_RETURN_IF_ERROR(co_await append_piece(writer, hole));
  }
  CO_RETURN_IF_ERROR(co_await writer.begin_file(file.path));
  std::uint64_t offset = 0;
  const StoredFile* prefix = content.find_stored_prefix();
  if (is_streamed) {
    const StreamedPrefix& streamed = content.streamed;
    CO_RETURN_IF_ERROR(co_await writer.append_scratch_file(streamed.body_id));
    if (streamed.tail_id) co_return co_await writer.append_scratch_file(*streamed.tail_id);
    offset = streamed.body_size;
  } else if (can_link_files_ && prefix != nullptr &&
             prefix->size >= std::min(kPieceSize, content.get_size())) {
    CO_RETURN_IF_ERROR(co_await writer.append_part_file(prefix->part->handle, prefix->path));
    offset = prefix->size;
  }
  for (; offset < content.get_size(); offset += kPieceSize) {
    std::vector<Extent> extents = content.get_extents({offset, kPieceSize});
    if (hole_id && extents == hole) {
      CO_RETURN_IF_ERROR(co_await writer.append_scratch_file(*hole_id));
    } else {
      CO_RETURN_IF_ERROR(co_await append_piece(writer, std::move(extents)));
    }
  }
  co_return Status();
}

}  // namespace blobpool::filesystem
