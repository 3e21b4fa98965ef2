#include "maintenance/repair/rollback_check.h"

#include <ranges>

#include "format/proto_conversion.h"
#include "gc/round/manifest_reader.h"
#include "maintenance/reachability.h"
#include "maintenance/repair/damaged_parts.h"
#include "refs/state/namespace_state.h"

namespace blobpool::gc {
namespace {

// Each holds up to one chunk.
constexpr std::size_t kPartConcurrency = 64;

class RollbackCheck {
 public:
  RollbackCheck(Job& job, const MemberHead& source, const Rollback& rollback)
      : job_(job), source_(source), rollback_(rollback) {}

  Task<Status> check_log(const MemberHead& member) const {
    const NamespaceId source_id = source_.head.namespace_id;
    const Sequence shared_sequence = rollback_.lost.previous_sequence;
    const Sequence start = find_sequence_before(member.head, 0);
    bool is_complete = start == 0;
    std::optional<NamedRef> own_drop;
    const auto add_version = [&](const Version& version) {
      is_complete = is_complete || (version.origin == source_id && version.sequence > 0 &&
                                    version.sequence <= shared_sequence + 1);
    };
    const auto add_transaction = [&](const Transaction& transaction) {
      for (const NamedRef& put : transaction.puts) add_version(put.ref.version);
      if (transaction.cursor) {
        add_version({transaction.cursor->source, transaction.cursor->sequence});
        return;
      }
      for (const NamedRef& drop : transaction.drops) {
        const auto [origin, sequence] = drop.ref.version;
        if (origin == source_id && rollback_.lost.contains(sequence)) own_drop = drop;
      }
    };
    CO_RETURN_IF_ERROR(
        co_await scan_member_log(job_, member, start, [&](Batch batch) -> Task<Status> {
          std::ranges::for_each(batch.transactions, add_transaction);
          co_return Status();
        }));
    if (own_drop) {
      co_return make_refusal(
          fmt::format("member={} has merged or dropped table={} part={}, which they have added",
                      member.name, own_drop->table, own_drop->part));
    }
    if (member.head.namespace_id == rollback_.follower) {
      is_complete = rollback_.is_log_complete;
    } else if (!is_complete) {
      CO_ASSIGN_OR_RETURN(is_complete, co_await is_checkpoint_before_loss(member.head));
    }
    if (is_complete) co_return Status();
    co_return make_refusal(
        fmt::format("the log of member={} starts too late to distinguish its own drops from theirs",
                    member.name));
  }

  Task<Status> check_parts() {
    co_return co_await run_in_parallel(
        job_.get_runtime(), rollback_.refs.size(), kPartConcurrency,
        [&](std::size_t index) { return check_blobs(rollback_.refs[index]); });
  }

  /// `collector` must have been read before a call of check_parts().
  Task<Status> check_delete_lists(IndexStore& store, const proto::CollectorState& collector) {
    bool has_unreadable_list = false;
    for (const proto::PendingDeletes& deletes : collector.pending_deletes()) {
      if (deletes.blob_count() == 0) continue;
      const auto list = co_await store.read_message<proto::DeleteList>(
          ObjectType::delete_list, read_message(deletes.list()));
      if (!list && is_damage_error(list.error())) {
        has_unreadable_list = true;
        continue;
      }
      CO_RETURN_IF_ERROR(list);
      for (const std::string& key : list->keys()) {
        if (!blob_keys_.contains(key)) continue;
        co_return make_refusal(fmt::format(
            "they have dropped a part whose blob with key={} is in a delete list", key));
      }
    }
    // The collector deletes a list after its blobs.
    if (has_unreadable_list) co_return co_await check_parts();
    co_return Status();
  }

 private:
  /// Reads the manifest, and one chunk of each blob.
  Task<Status> check_blobs(const NamedRef& named) {
    const auto refusal = make_refusal(
        fmt::format("they have dropped table={} part={}, whose blobs are no longer readable",
                    named.table, named.part));
    const Result<Manifest> manifest = co_await read_manifest(job_, carriers_, named.ref.manifest);
    if (!manifest && is_damage_error(manifest.error())) co_return refusal;
    CO_RETURN_IF_ERROR(manifest);
    std::set<BlobKey> checked_blobs{named.ref.manifest.blob};
    for (const ManifestFile& file : manifest->files) {
      for (const Chunk& chunk : file.chunks) {
        if (!checked_blobs.insert(chunk.location.blob).second) continue;
        CO_ASSIGN_OR_RETURN(const bool is_intact, co_await is_chunk_intact(job_, carriers_, chunk));
        if (!is_intact) co_return refusal;
      }
    }
    for (const BlobKey& blob : checked_blobs) blob_keys_.insert(make_blob_key(blob));
    co_return Status();
  }

  Task<Result<bool>> is_checkpoint_before_loss(Head head) const {
    head.log.clear();
    CO_ASSIGN_OR_RETURN(
        const NamespaceSummary checkpoint,
        co_await load_summary(job_.get_pool(), std::move(head), {RequestClass::metadata}));
    co_return std::ranges::none_of(
        checkpoint.get_version_vectors() | std::views::keys, [&](const std::string& table) {
          return rollback_.lost.contains(
              checkpoint.get_seen_sequence(table, source_.head.namespace_id));
        });
  }

  [[nodiscard]] std::unexpected<Error> make_refusal(const std::string& reason) const {
    return make_error(
        ErrorCode::conflict,
        "repair cannot undo the transactions that the head of member={0} lacks: {1}; "
        "to keep the followers' state, stop that member, and run `blobpool member drop "
        "{0} --to FOLLOWER`",
        source_.name, reason);
  }

  Job& job_;
  const MemberHead& source_;
  const Rollback& rollback_;
  HeadSet carriers_{source_};
  std::set<std::string> blob_keys_;
};

}  // namespace

Task<Status> check_rollback(IndexStore& store, SharedState& shared, const MemberHead& source,
                            const Rollback& rollback) {
  if (rollback.refs.empty()) co_return Status();
  Job& job = store.get_job();
  RollbackCheck check(job, source, rollback);
  const std::shared_ptr<const PoolState> state = job.get_pool().get_cached_state();
  for (const Registration& member : state->registrations) {
    if (member.namespace_id == source.head.namespace_id) continue;
    CO_RETURN_IF_ERROR(co_await scan_current_head(
        job, member, std::bind_front(&RollbackCheck::check_log, &check)));
  }
  CO_ASSIGN_OR_RETURN(const State current, co_await shared.read_state());
  CO_RETURN_IF_ERROR(co_await check.check_parts());
  co_return co_await check.check_delete_lists(store, current.collector);
}

}  // namespace blobpool::gc
