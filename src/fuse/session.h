#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <memory>

#include "fuse/request_handlers.h"

namespace blobpool::fuse {

/// A connection to the kernel, which the runtime's own thread reads. A call that need not wait is
/// then executed without a thread switch, and one that waits holds no thread.
///
/// Destroy it only after the runtime's tasks have ended.
class Session {
 public:
  Session(Runtime& runtime, filesystem::FileSystem& file_system, const MountOptions& options);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  Status mount_directory();
  /// Later calls of the clients wait, and fail when the destructor unmounts the directory.
  void stop_receiving();
  /// Call it before the pending calls are cancelled. See ReaderGuard.
  void kill_readers() { context_.reader_guard.kill_readers(); }

  /// Fails once something else has ended the connection.
  [[nodiscard]] const Status& get_status() const { return status_; }
  [[nodiscard]] const auto& get_call_statistics() const { return context_.calls; }

 private:
  void receive_request();
  void dispatch_request(const boost::system::error_code& error, std::size_t size);
  Task<> release_killed_callers();

  RequestContext context_;
  std::unique_ptr<fuse_session, void (*)(fuse_session*)> session_{nullptr, fuse_session_destroy};
  asio::posix::stream_descriptor device_;
  Status status_;
  bool is_initialized_ = false;
};

}  // namespace blobpool::fuse
