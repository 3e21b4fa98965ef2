#include "gc/index/ref_marker.h"

#include "gc/index/log_marker.h"
#include "refs/log/log_reader.h"
#include "refs/state/namespace_state.h"
#include "refs/version1/ref_shards.h"

namespace blobpool::gc {
namespace {

class NamespaceMarker {
 public:
  NamespaceMarker(Job& job, MarkRequest request, MarkOutput output)
      : job_(job), request_(request), output_(output) {}

  Task<Status> mark_all(const HeadSet& heads) {
    job_.begin_phase("reading checkpoints", heads.size());
    CO_RETURN_IF_ERROR(co_await run_in_parallel(
        job_.get_runtime(), heads.size(), kNamespaceConcurrency,
        [&](std::size_t index) -> Task<Status> {
          const MemberHead& member = heads[index];
          const Status status = co_await mark_member(member);
          job_.add_progress(1);
          const proto::LogCursor& cursor =
              find_index_cursor(request_.cursors, member.head.namespace_id);
          Generation bound = cursor.changed_generation() + 1;
          if (const auto& directory = member.head.checkpoint.directory;
              directory && !member.is_retired()) {
            bound = std::min(bound, get_blob_bound(directory->key.value().generation));
          }
          co_return output_.absorb_damage(status, member.name, bound);
        }));
    CO_RETURN_IF_ERROR(co_await logs_.mark_logs());
    co_return co_await runs_.mark_runs();
  }

 private:
  /// Retiring a namespace drops its refs, in the generation of its head.
  Task<Status> mark_member(const MemberHead& member) {
    const Head& head = member.head;
    if (member.damage) co_return std::unexpected(member.damage->error);
    if (request_.base_cursors != nullptr) {
      const proto::LogCursor& cursor = find_index_cursor(*request_.base_cursors, head.namespace_id);
      if (cursor.is_retired()) co_return Status();
      logs_.add_log(member, cursor.sequence(), cursor.sequence());
      if (member.is_retired()) co_return co_await mark_retired_refs(head, -1);
      co_return Status();
    }
    const Sequence window_sequence = find_sequence_before(head, window_start_);
    if (!member.is_retired()) {
      logs_.add_log(member, std::min(window_sequence, head.checkpoint.sequence),
                    head.checkpoint.sequence);
      co_return co_await mark_checkpoint(member);
    }
    logs_.add_log(member, window_sequence, head.get_sequence());
    if (head.generation >= window_start_) co_return co_await mark_retired_refs(head, 0);
    co_return Status();
  }

  Task<Status> mark_checkpoint(const MemberHead& member) {
    const Head& head = member.head;
    if (const std::optional<LogObject>& object = head.checkpoint.directory) {
      CO_ASSIGN_OR_RETURN(const TableDirectory directory,
                          co_await read_directory(job_.get_pool(), head.namespace_id,
                                                  object->key.value(), Job::kBulkOptions));
      runs_.add_tables(member.name, directory);
    }
    co_return co_await read_ref_shards(
        job_.get_pool(), head, Job::kBulkOptions,
        [&](std::vector<NamedRef> refs) { return output_.add_refs(job_, std::move(refs), 1, 0); });
  }

  Task<Status> mark_retired_refs(const Head& head, std::int32_t count) {
    CO_RETURN_IF_ERROR(co_await scan_refs(
        job_.get_pool(), head, Job::kBulkOptions, [&](std::vector<NamedRef> refs) {
          return output_.add_refs(job_, std::move(refs), count, head.generation);
        }));
    co_return Status();
  }

  Job& job_;
  MarkRequest request_;
  MarkOutput output_;
  Generation window_start_ = get_window_start(request_.generation);
  RunMarker runs_{job_, output_};
  /// The manifests that a full build finds dropped before the window may have been deleted.
  LogMarker logs_{job_, output_, runs_,
                  request_.base_cursors == nullptr ? window_start_ : Generation()};
};

}  // namespace

Task<Status> mark_namespaces(Job& job, const HeadSet& heads, MarkRequest request,
                             MarkOutput output) {
  NamespaceMarker marker(job, request, output);
  co_return co_await marker.mark_all(heads);
}

}  // namespace blobpool::gc
