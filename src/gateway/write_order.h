#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "s3/server/backend.h"

namespace blobpool::gateway {

/// Keeps a write from taking effect after a write to the same key that arrived later. The later
/// write never waits: the earlier one is superseded. Thread-safe.
class WriteOrder {
  struct KeyState {
    /// The greatest arrival numbers that have entered a transaction, and that have durably replaced
    /// or deleted the object whatever its content was.
    std::atomic<std::uint64_t> applied_number = 0;
    std::atomic<std::uint64_t> overwritten_number = 0;
    std::atomic<int> pending_commit_count = 0;
  };
  using KeyStates = std::vector<std::shared_ptr<KeyState>>;

 public:
  /// Bounds the memory that a stalled request retains.
  static constexpr std::size_t kMaxRetainedKeyCount = 65'536;

  /// One request's position among the writes to one key. It must not outlive the WriteOrder.
  class Ticket {
   public:
    Ticket(std::shared_ptr<KeyState> key, std::uint64_t number)
        : key_(std::move(key)), number_(number) {}

    /// Call it in the commit's precondition. Returns false if the write is superseded.
    [[nodiscard]] bool try_apply() const;
    [[nodiscard]] bool is_superseded() const { return key_->applied_number > number_; }
    void begin_commit() const { ++key_->pending_commit_count; }
    void end_commit(bool has_overwritten) const;
    /// For a superseded write: waits for the later commits, and returns whether one of them has
    /// overwritten the key, so that this write can count as applied immediately before it.
    [[nodiscard]] Task<bool> wait_until_overwritten() const;

   private:
    std::shared_ptr<KeyState> key_;
    std::uint64_t number_;
  };

  /// A request whose keys are not known yet, because they can be in its body.
  class Arrival {
   public:
    explicit Arrival(WriteOrder& order);
    Arrival(const Arrival&) = delete;
    Arrival& operator=(const Arrival&) = delete;
    ~Arrival();

    /// Fails with `overloaded` if more than kMaxRetainedKeyCount writes have overtaken the request.
    [[nodiscard]] Result<Ticket> take_ticket(const s3::ObjectName& name) const;

   private:
    WriteOrder& order_;
    std::uint64_t number_ = 0;
  };

 private:
  /// Requires `mutex_`. Release the result after the lock, which its deleters take.
  KeyStates remove_unneeded_keys();

  std::mutex mutex_;
  std::uint64_t last_number_ = 0;
  std::map<s3::ObjectName, std::weak_ptr<KeyState>> keys_;
  std::set<std::uint64_t> arrival_numbers_;
  /// The keys that a request of that number has named while an earlier Arrival was pending.
  std::deque<std::pair<std::uint64_t, std::shared_ptr<KeyState>>> retained_keys_;
};

}  // namespace blobpool::gateway
