#include "fuse/session.h"

#include <unistd.h>

#include <array>

#include "fuse/mount_point.h"

namespace blobpool::fuse {
namespace {

// For the headers before the data of a write.
constexpr std::size_t kRequestHeaderSize = 4 * kKiB;
constexpr Duration kKillCheckInterval = 1s;

constexpr fuse_custom_io kDeviceOperations{
    .writev =
        [](int /*device*/, iovec* segments, int count, void* context) {
          return static_cast<RequestContext*>(context)->reply_writer->write_message(
              {segments, static_cast<std::size_t>(count)});
        },
    // libfuse requires it, although only receive_request() reads the device.
    .read = [](int device, void* buffer, std::size_t size,
               void* /*context*/) { return ::read(device, buffer, size); }};

}  // namespace

Session::Session(Runtime& runtime, filesystem::FileSystem& file_system, const MountOptions& options)
    : context_{runtime, file_system, options}, device_(runtime.get_executor()) {}

Session::~Session() {
  stop_receiving();
  context_.reply_writer.reset();
  if (session_) fuse_session_unmount(session_.get());
}

Status Session::mount_directory() {
  const std::filesystem::path& directory = context_.options.directory;
  std::string program = "blobpool";
  std::string mount_options = "-ofsname=blobpool,subtype=blobpool,noatime";
  if (const std::string& name = context_.options.other_user; !name.empty()) {
    ASSIGN_OR_RETURN(context_.other_user, find_user_id(name));
    if (context_.other_user != ::geteuid()) mount_options += ",allow_other";
  }
  std::array words{program.data(), mount_options.data()};
  fuse_args arguments{words.size(), words.data(), 0};
  const fuse_lowlevel_ops handlers = make_request_handlers();
  session_.reset(fuse_session_new(&arguments, &handlers, sizeof(handlers), &context_));
  fuse_opt_free_args(&arguments);
  const MountPointGuard guard(directory);
  if (!session_ || fuse_session_mount(session_.get(), directory.c_str()) != 0) {
    return make_error(ErrorCode::unsupported,
                      "cannot mount FUSE at mount={}; that needs root with CAP_SYS_ADMIN, or "
                      "fusermount3 and access to /dev/fuse",
                      directory.native());
  }
  const int device = fuse_session_fd(session_.get());
  context_.reply_writer = std::make_unique<ReplyWriter>(context_.runtime.get_executor(), device,
                                                        context_.pending_calls);
  const int result =
      fuse_session_custom_io(session_.get(), &kDeviceOperations, sizeof(kDeviceOperations), device);
  BLOBPOOL_ASSERT(result == 0);
  device_.assign(device);
  context_.session = session_.get();
  receive_request();
  context_.runtime.spawn(release_killed_callers());
  return {};
}

Task<> Session::release_killed_callers() {
  while (true) {
    const TimePoint time = context_.runtime.get_time();
    co_await context_.runtime.sleep_for(kKillCheckInterval);
    context_.pending_calls.release_killed_callers(fuse_session_fd(session_.get()), time);
  }
}

void Session::stop_receiving() {
  if (device_.is_open()) device_.release();
}

void Session::receive_request() {
  if (!device_.is_open()) return;
  MutableBuffer& buffer = context_.receive_buffer;
  if (std::exchange(context_.is_receive_buffer_shared, false)) {
    buffer = MutableBuffer(kMaxTransferSize + kRequestHeaderSize);
  }
  device_.async_read_some(asio::buffer(buffer.data(), buffer.size()),
                          std::bind_front(&Session::dispatch_request, this));
}

void Session::dispatch_request(const boost::system::error_code& error, std::size_t size) {
  if (!device_.is_open()) return;
  if (!error) {
    // NOLINTNEXTLINE(bugprone-invalid-enum-default-initialization): no flag is set.
    const fuse_buf request{.size = size, .mem = context_.receive_buffer.data()};
    fuse_session_process_buf(session_.get(), &request);
    // The first request is FUSE_INIT. Fetched blocks then leave the read cache sooner.
    if (!std::exchange(is_initialized_, true))
      set_kernel_read_ahead(context_.options.directory, kMaxTransferSize);
  } else if (error.value() != ENOENT) {  // That is a request that was interrupted before its read.
    status_ = make_error(ErrorCode::internal, "mount={} was unmounted by another process",
                         context_.options.directory.native());
    return;
  }
  receive_request();
}

}  // namespace blobpool::fuse
