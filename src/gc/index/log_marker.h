#pragma once

#include "gc/index/run_marker.h"
#include "gc/round/head_set.h"

namespace blobpool::gc {

/// Turns logs into changes of ref counts. Those commute, so the segments of all members are read
/// in parallel, within one memory budget, and an unreadable one hides no other.
class LogMarker {
 public:
  /// Drops and touches before generation `min_last_seen` extend no blob's life. Attached tables are
  /// added to `runs`.
  LogMarker(Job& job, MarkOutput output, RunMarker& runs, Generation min_last_seen)
      : job_(job), output_(output), runs_(runs), min_last_seen_(min_last_seen) {}

  /// Adds the log after `after_sequence`. Its transactions up to `counted_sequence` change no
  /// count. `member` must outlive mark_logs().
  void add_log(const MemberHead& member, Sequence after_sequence, Sequence counted_sequence);
  Task<Status> mark_logs();

 private:
  struct Segment {
    const MemberHead* member = nullptr;
    const LogEntry* entry = nullptr;
    Sequence after_sequence = 0;
    Sequence counted_sequence = 0;
    /// The share of the member's added log that precedes it.
    double position = 0;
  };
  struct Changes {
    std::vector<ManifestRecord> refs;
    std::vector<BlobRecord> blobs;
    /// Only the transactions that attach or detach tables, each in a batch of its own.
    std::vector<Batch> table_changes;
  };

  Task<Status> mark_segment(const Segment& segment);
  [[nodiscard]] Result<Changes> decode_changes(const Segment& segment, const Bytes& content) const;
  Task<Status> mark_table_change(const Segment& segment, Batch& batch);
  [[nodiscard]] Generation get_last_seen(const Batch& batch) const;

  Job& job_;
  MarkOutput output_;
  RunMarker& runs_;
  Generation min_last_seen_;
  std::vector<Segment> segments_;
};

}  // namespace blobpool::gc
