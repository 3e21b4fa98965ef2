#pragma once

#include "filesystem/commit/commit_log.h"

namespace blobpool::filesystem {

/// The ref that a node has once the commit log has drained. A mount has one for every part, so a
/// committed one takes its name and attributes from its handle, and stores no copy.
class BoundRef {
 public:
  struct Update {
    RefName name;
    RefAttributes attributes;
  };
  /// For the journal.
  struct State {
    std::shared_ptr<PartVersion> version;
    std::shared_ptr<PartHandle> handle;
    std::optional<Update> update;
  };

  explicit BoundRef(State state)
      : version_(std::move(state.version)),
        handle_(std::move(state.handle)),
        update_(state.update ? std::make_unique<Update>(*std::move(state.update)) : nullptr) {}
  BoundRef(RefName name, RefValue value)
      : version_(std::move(value.version)),
        update_(std::make_unique<Update>(std::move(name), std::move(value.attributes))) {}
  BoundRef(std::shared_ptr<PartHandle> handle, std::shared_ptr<PartVersion> version)
      : version_(std::move(version)), handle_(std::move(handle)) {}

  [[nodiscard]] const std::string& get_table() const {
    return handle_ ? handle_->get_table() : update_->name.first;
  }
  [[nodiscard]] const std::string& get_part_name() const {
    return handle_ ? handle_->get_info().name : update_->name.second;
  }
  [[nodiscard]] RefName get_name() const { return {get_table(), get_part_name()}; }
  [[nodiscard]] RefAttributes get_attributes() const {
    return handle_ ? decode_attributes(handle_->get_info()) : update_->attributes;
  }
  [[nodiscard]] const std::shared_ptr<PartVersion>& get_version() const { return version_; }
  /// Null until the ref is committed.
  [[nodiscard]] const std::shared_ptr<PartHandle>& get_handle() const { return handle_; }
  [[nodiscard]] State get_state() const {
    return {version_, handle_, update_ ? std::optional(*update_) : std::nullopt};
  }

 private:
  std::shared_ptr<PartVersion> version_;
  // Exactly one of these is set.
  std::shared_ptr<PartHandle> handle_;
  std::unique_ptr<Update> update_;
};

}  // namespace blobpool::filesystem
