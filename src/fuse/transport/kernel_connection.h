#pragma once

#include "base/file_descriptor.h"
#include "fuse/transport/request_slots.h"

namespace blobpool::fuse {

/// The files of a mount that must outlast the process that serves it.
///
/// They are also in an unread message of one socket, the *bundle*. So whichever process has that
/// socket open keeps the connection, and can read them from it.
class KernelConnection {
 public:
  /// `device` has just been mounted.
  static Result<std::unique_ptr<KernelConnection>> create(FileDescriptor device, int journal_file);
  /// Returns nullptr if `bundle` has no connection.
  static std::unique_ptr<KernelConnection> open(FileDescriptor bundle);
  KernelConnection(FileDescriptor bundle, std::vector<FileDescriptor> files);

  [[nodiscard]] int get_bundle() const { return bundle_.get(); }
  /// It is nonblocking.
  [[nodiscard]] int get_device() const { return files_[kDeviceIndex].get(); }
  [[nodiscard]] int get_slot_file() const { return files_[kSlotFileIndex].get(); }
  [[nodiscard]] int get_journal_file() const { return files_[kJournalFileIndex].get(); }
  [[nodiscard]] RequestSlots& get_slots() const { return *slots_; }
  [[nodiscard]] ConnectionHeader& get_header() const { return slots_->get_header(); }

  /// The socket pairs of ReaderGuard.
  [[nodiscard]] std::size_t get_guard_count() const {
    return (files_.size() - kFirstGuardIndex) / 2;
  }
  [[nodiscard]] std::span<const FileDescriptor> get_guard(std::size_t index) const {
    return std::span(files_).subspan(kFirstGuardIndex + (2 * index), 2);
  }
  /// Returns false, and sets errno, if it fails.
  bool add_guard();

 private:
  static constexpr std::size_t kDeviceIndex = 0;
  static constexpr std::size_t kSlotFileIndex = 1;
  static constexpr std::size_t kJournalFileIndex = 2;
  static constexpr std::size_t kFirstGuardIndex = 3;

  [[nodiscard]] bool send_files() const;

  FileDescriptor bundle_;
  std::vector<FileDescriptor> files_;
  std::shared_ptr<RequestSlots> slots_;
};

}  // namespace blobpool::fuse
