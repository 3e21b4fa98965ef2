#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <memory>

#include "fuse/receiver_pool.h"
#include "fuse/request_handlers.h"
#include "fuse/transport/supervised_mount.h"

namespace blobpool::fuse {

/// A connection to the kernel, which the runtime's own thread reads. A call that need not wait is
/// then executed without a thread switch, and one that waits holds no thread. While large writes
/// or the loads of parts would saturate that thread, a ReceiverPool reads instead.
///
/// Destroy it only after the runtime's tasks have ended.
class Session {
 public:
  Session(Runtime& runtime, filesystem::FileSystem& file_system, const MountOptions& options,
          SupervisedMount& mount, std::optional<uid_t> other_user);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() { stop_receiving(); }

  /// Later calls of the clients wait for the next process, or for the end of the connection.
  void stop_receiving();
  /// So do the pending ones.
  void stop_replying() const { context_.reply_writer->stop_writing(); }

  /// Returns once the requests that are queued in the kernel have been executed, or after a short
  /// time.
  Task<> wait_until_idle();
  /// See flush_closed_handles(). Nothing is detected after stop_receiving().
  void flush_closed_files() {
    if (is_receiving_) flush_closed_handles(context_);
  }
  /// Whether a node is open, or an engine that has used the mount is running.
  [[nodiscard]] bool is_in_use() const {
    return !context_.handles.empty() || context_.reader_guard.has_running_engine();
  }
  /// Fails once something else has ended the connection.
  [[nodiscard]] const Status& get_status() const { return status_; }
  [[nodiscard]] std::map<std::string_view, CallStatistics> get_call_statistics() const;

 private:
  /// The default `max_count` lets a lone request run without waiting for another read.
  void receive_requests(std::size_t max_count = 1);
  [[nodiscard]] bool has_queued_requests() const;
  void finish_burst();
  void dispatch_request(RequestPointer request);
  Task<> confirm_resume(std::vector<std::weak_ptr<const Request>> repeated_requests);
  Task<> run_periodic_checks();

  SupervisedMount& mount_;
  RequestContext context_;
  SessionPointer session_ = make_session("rw", make_request_handlers(), &context_);
  /// Open only while the runtime's thread reads it, so that no other request wakes that thread.
  asio::posix::stream_descriptor device_;
  bool is_receiving_ = true;
  ReceiverPool receivers_;
  Status status_;
};

}  // namespace blobpool::fuse
