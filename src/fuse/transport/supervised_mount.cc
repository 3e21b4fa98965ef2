#include "fuse/transport/supervised_mount.h"

#include <poll.h>

#include "base/errors.h"
#include "base/log.h"
#include "base/service_manager.h"
#include "fuse/mount_point.h"
#include "fuse/reader_guard.h"

namespace blobpool::fuse {

Status SupervisedMount::prepare() {
  // systemd ends the supervisor together with its member, unless the unit has KillMode=process.
  if (const auto stored = KernelConnection::open(take_stored_descriptor(kStoredDescriptorName)))
    std::ignore = SupervisorLink::start(directory_, *stored);
  RETURN_IF_ERROR(attach());
  detach();
  return {};
}

void SupervisedMount::detach() {
  connection_.reset();
  link_ = {};
}

Result<bool> SupervisedMount::attach() {
  ASSIGN_OR_RETURN(link_, SupervisorLink::attach(directory_, connection_));
  if (connection_) {
    const ConnectionHeader& header = connection_->get_header();
    pollfd device{.fd = connection_->get_device()};
    if (header.version == RequestSlots::kVersion && header.init_request_size > 0 &&
        find_mounted_device(directory_) == header.device_number && ::poll(&device, 1, 0) == 0) {
      return true;
    }
    unmount_directory();
  }
  RETURN_IF_ERROR(prepare_mount_point(directory_, blocked_names_));
  return false;
}

Status SupervisedMount::mount_directory(const std::string& mount_options, int journal_file) {
  ASSIGN_OR_RETURN(FileDescriptor device, mount_device(directory_, mount_options));
  ASSIGN_OR_RETURN(connection_, KernelConnection::create(std::move(device), journal_file));
  connection_->get_header().device_number = find_mounted_device(directory_).value_or(0);
  ASSIGN_OR_RETURN(link_, SupervisorLink::start(directory_, *connection_));
  return {};
}

void SupervisedMount::ensure_supervisor() {
  if (!connection_ || link_.is_supervisor_running()) return;
  Result<SupervisorLink> link = SupervisorLink::start(directory_, *connection_);
  log_event(LogLevel::warning, "mount_supervisor_exited", "mount={}: {}", directory_.native(),
            link ? "another has been started" : link.error().message);
  link_ = std::move(link).value_or(SupervisorLink());
}

void SupervisedMount::unmount_directory() {
  if (!connection_) return;
  log_killed_readers(*connection_);
  link_.stop_supervisor(*connection_);
  const bool is_mounted =
      find_mounted_device(directory_) == connection_->get_header().device_number;
  link_ = {};
  connection_.reset();
  if (is_mounted) detach_mount(directory_);
}

}  // namespace blobpool::fuse
