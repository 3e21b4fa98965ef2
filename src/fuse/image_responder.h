#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <map>
#include <span>

#include "filesystem/tree/part_image.h"
#include "fuse/mount.h"

namespace blobpool::fuse {

/// Of an open that has no record. Every other handle is the ID of a request.
inline constexpr std::uint64_t kUntrackedHandle = 0;

/// Answers the calls with which an engine loads a part, on the thread that has received them. They
/// change no state, so they need no journal and no order, and the tree can answer each of them too.
///
/// Thread-safe.
class ImageResponder {
 public:
  explicit ImageResponder(int device) : device_(device) {}

  /// `image` answers the further calls of `thread`, and replaces its previous one.
  void set_image(pid_t thread, std::shared_ptr<filesystem::PartImage> image);
  /// Removes the images that the previous call has seen.
  void remove_old_images();
  /// Returns false, without an effect, if `request` needs the tree.
  bool answer_request(std::span<const char> request);
  void add_call_counts(std::map<std::string_view, CallStatistics>& calls) const;

 private:
  static constexpr std::size_t kShardCount = 64;
  static constexpr std::size_t kOpcodeCount = 64;

  struct Entry {
    std::shared_ptr<filesystem::PartImage> image;
    bool is_old = false;
  };
  struct Shard {
    std::mutex mutex;
    absl::flat_hash_map<pid_t, Entry> entries;
  };

  Shard& get_shard(pid_t thread) { return shards_.at(static_cast<unsigned>(thread) % kShardCount); }
  std::shared_ptr<filesystem::PartImage> find_image(pid_t thread);

  const int device_;
  std::array<Shard, kShardCount> shards_;
  std::array<std::atomic<std::uint64_t>, kOpcodeCount> call_counts_{};
};

}  // namespace blobpool::fuse
