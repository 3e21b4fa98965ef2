#include "fuse/replies.h"

#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>
#include <unistd.h>

#include "fuse/receiver_pool.h"

namespace blobpool::fuse {
namespace {

constexpr double kStableCacheSeconds = 86'400;
constexpr std::uint64_t kSectorSize = 512;
// The C library sizes the buffer of each opendir by it, and the kernel allocates as much again.
constexpr blksize_t kDirectoryBlockSize = 4 * kKiB;
constexpr std::size_t kMaxSegmentCount = 256;

// A call on an open file can come from the kernel itself, and its open was checked.
bool is_allowed(fuse_req_t request, std::string_view call_name) {
  constexpr auto kOpenFileCalls = std::to_array<std::string_view>(
      {"read", "write", "fsync", "release", "readdir", "releasedir"});
  const std::optional<uid_t>& other_user = get_context(request).other_user;
  const uid_t user = fuse_req_ctx(request)->uid;
  return !other_user || user == *other_user || std::ranges::contains(kOpenFileCalls, call_name) ||
         user == ::geteuid();
}

// Libraries take EAGAIN from these calls for an idle nonblocking descriptor. Python's read() then
// returns the bytes so far, as if the file ended there.
int get_reply_errno(std::string_view call_name, int error_number) {
  return error_number == EAGAIN && (call_name == "read" || call_name == "write") ? ETIMEDOUT
                                                                                 : error_number;
}

/// Returns the inode whose node the call needs, which can be that of a PartImage.
filesystem::Inode get_subject_inode(const Request& request) {
  const auto* header = reinterpret_cast<const fuse_in_header*>(request.bytes.data());
  if (header->opcode != FUSE_LINK) return header->nodeid;
  return reinterpret_cast<const fuse_link_in*>(header + 1)->oldnodeid;
}

Task<> run_call(fuse_req_t request, PendingCalls::CallId id, filesystem::Inode inode,
                std::string_view call_name, Task<filesystem::FileStatus> task) {
  RequestContext& context = get_context(request);
  context.reply_writer->remove_queued_call();
  CallStatistics& statistics = context.calls[call_name];
  const Runtime& runtime = context.runtime;
  const TimePoint start_time = runtime.get_time();
  filesystem::FileStatus status = filesystem::make_errno(ENOTCONN);
  const absl::Cleanup finish_call = [&] {
    if (!status) fuse_reply_err(request, get_reply_errno(call_name, status.error()));
    context.pending_calls.remove_call(id);
    ++statistics.count;
    statistics.total_duration += runtime.get_time() - start_time;
    if (!status && status.error() != ENOENT) ++statistics.error_count;
  };
  if (auto& imager = context.file_system.get_part_imager(); imager.is_reserved_inode(inode)) {
    const filesystem::FileStatus load_status = co_await imager.load_reserved_inode(
        inode, fuse_req_ctx(request)->pid, /*is_read=*/call_name == "read");
    if (!load_status) {
      status = load_status;
      co_return;
    }
  }
  status = co_await std::move(task);
}

}  // namespace

Bytes take_request_bytes(fuse_req_t request, std::string_view data) {
  const RequestPointer& received = get_context(request).request;
  if (is_large_request(*received)) return {received, data};
  // The spool may keep a small write in memory, where it must not occupy a slot.
  const MutableBuffer copy(data.size());
  std::ranges::copy(data, copy.data());
  return copy.share_range(0, data.size());
}

fuse_entry_param make_entry(const RequestContext& context, const filesystem::NodeStatus& status) {
  fuse_entry_param entry = make_entry(status);
  if (context.has_uncached_root && context.file_system.is_root_entry(status.inode))
    entry.entry_timeout = 0;
  return entry;
}

fuse_entry_param make_entry(const filesystem::NodeStatus& status) {
  static const uid_t user = ::geteuid();
  static const gid_t group = ::getegid();
  const auto time = status.metadata.modified_at.time_since_epoch();
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  fuse_entry_param entry{.ino = status.inode};
  entry.attr_timeout = entry.entry_timeout =
      status.is_stable ? kStableCacheSeconds : to_seconds(kKernelCacheTime);
  if (status.needs_lookup) entry.entry_timeout = 0;
  struct stat& attributes = entry.attr;
  attributes.st_ino = status.inode;
  attributes.st_mode = status.metadata.get_posix_mode();
  attributes.st_nlink = status.link_count;
  attributes.st_uid = user;
  attributes.st_gid = group;
  attributes.st_size = static_cast<off_t>(status.size);
  attributes.st_blksize = status.metadata.is_directory() ? kDirectoryBlockSize : kMaxTransferSize;
  attributes.st_blocks = static_cast<blkcnt_t>((status.size + kSectorSize - 1) / kSectorSize);
  attributes.st_mtim = {seconds.count(), (time - seconds).count()};
  attributes.st_atim = attributes.st_ctim = attributes.st_mtim;
  return entry;
}

void reply_success(fuse_req_t request) { fuse_reply_err(request, 0); }

void reply_entry(fuse_req_t request, const filesystem::NodeStatus& status) {
  const fuse_entry_param entry = make_entry(get_context(request), status);
  fuse_reply_entry(request, &entry);
}

void reply_attributes(fuse_req_t request, const filesystem::NodeStatus& status) {
  const fuse_entry_param entry = make_entry(get_context(request), status);
  fuse_reply_attr(request, &entry.attr, entry.attr_timeout);
}

void reply_bytes(fuse_req_t request, const ByteChain& bytes) {
  const ByteChain sent = bytes.get_segments().size() > kMaxSegmentCount ? bytes.flatten() : bytes;
  std::vector<iovec> vectors;
  for (const Bytes& segment : sent.get_segments()) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): writev() does not modify the bytes.
    vectors.push_back({const_cast<char*>(segment.data()), segment.size()});
  }
  fuse_reply_iov(request, vectors.data(), static_cast<int>(vectors.size()));
}

void start_call(fuse_req_t request, std::string_view call_name, Task<filesystem::FileStatus> task) {
  RequestContext& context = get_context(request);
  if (!is_allowed(request, call_name)) {
    fuse_reply_err(request, EACCES);
    return;
  }
  context.pending_calls.add_call(context.request, context.runtime.get_time());
  context.reply_writer->add_queued_call();
  context.runtime.spawn(run_call(request, context.request->id, get_subject_inode(*context.request),
                                 call_name, std::move(task)));
}

}  // namespace blobpool::fuse
