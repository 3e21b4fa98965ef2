#include "replication/follow/divergence.h"

#include <ranges>

#include "base/log.h"
#include "refs/log/log_reader.h"
#include "replication/follow/table_comparison.h"
#include "replication/follow/table_writers.h"

namespace blobpool {
namespace {

/// Tells from a follower's log which of its drops the lost transactions of a source have caused.
class DropCauses {
 public:
  DropCauses(NamespaceId source, SequenceGap lost) : source_(source), lost_(lost) {}

  Task<Status> read_log(Pool& pool, Head head, RequestOptions options) {
    const Sequence start =
        head.log.empty() ? head.get_sequence() : head.log.front().first_sequence - 1;
    is_complete_ = start == 0;
    CO_RETURN_IF_ERROR(
        co_await read_batches(pool, head, start, options, [&](Batch batch, Bytes) -> Task<Status> {
          for (const Transaction& transaction : batch.transactions) add_transaction(transaction);
          co_return Status();
        }));
    if (is_complete_) co_return Status();
    head.log.clear();
    CO_ASSIGN_OR_RETURN(const NamespaceSummary checkpoint,
                        co_await load_summary(pool, std::move(head), options));
    is_complete_ = checkpoint.find_cursor(source_).value_or({}).sequence <= lost_.previous_sequence;
    co_return Status();
  }

  /// True if the log starts before the first lost transaction.
  [[nodiscard]] bool is_complete() const { return is_complete_; }

  /// Another writer's ref counts only as the input of a lost merge: the source has merely relayed
  /// its other drops, and applies those again.
  [[nodiscard]] bool is_lost_drop(const NamedRef& named, bool is_written_by_source) const {
    if (const auto drop = causes_.find({named.get_name(), named.ref.version});
        drop != causes_.end()) {
      return drop->second == Cause::lost_merge ||
             (drop->second == Cause::lost_drop && is_written_by_source);
    }
    const auto skipped = skipped_sequences_.find({named.table, named.ref.version.origin});
    return is_written_by_source &&
           (!is_complete_ ||
            (skipped != skipped_sequences_.end() && named.ref.version.sequence > skipped->second));
  }

 private:
  enum class Cause : std::uint8_t { other, lost_drop, lost_merge };

  void add_transaction(const Transaction& transaction) {
    const FollowCursor cursor = transaction.cursor.value_or({});
    const bool is_from_source = cursor.source == source_ && cursor.sequence > 0;
    is_complete_ =
        is_complete_ || (is_from_source && cursor.sequence <= lost_.previous_sequence + 1);
    const auto is_lost = [&](const NamedRef& put) {
      return put.ref.version.origin == source_ && lost_.contains(put.ref.version.sequence);
    };
    Cause cause =
        is_from_source && lost_.contains(cursor.sequence) ? Cause::lost_drop : Cause::other;
    // A comparison with a relay also brings the relay's own drops, which only its log tells apart.
    if ((is_from_source || transaction.skipped_versions.empty()) &&
        std::ranges::any_of(transaction.puts, is_lost)) {
      cause = Cause::lost_merge;
    }
    for (const NamedRef& drop : transaction.drops)
      causes_[{drop.get_name(), drop.ref.version}] = cause;
    if (cause == Cause::other) return;
    for (const auto& [table, version, previous_sequence] : transaction.skipped_versions) {
      skipped_sequences_.try_emplace({table, version.origin}, previous_sequence.value_or(0));
    }
  }

  NamespaceId source_;
  SequenceGap lost_;
  bool is_complete_ = false;
  std::map<std::pair<RefName, Version>, Cause> causes_;
  /// By table and origin: a comparison with a lost state has skipped the versions after this one.
  std::map<std::pair<std::string, NamespaceId>, Sequence> skipped_sequences_;
};

Task<Status> raise_sequence(Pool& pool, NamespaceId id, Sequence Registration::* field,
                            Sequence sequence) {
  const auto update_registration = [&](PoolState& state) -> Result<bool> {
    const auto registration =
        std::ranges::find(state.registrations, id, &Registration::namespace_id);
    if (registration == state.registrations.end() || (*registration).*field >= sequence)
      return false;
    (*registration).*field = sequence;
    return true;
  };
  CO_RETURN_IF_ERROR(co_await pool.update_state(update_registration, pool.make_request_options()));
  co_return Status();
}

}  // namespace

std::optional<SequenceGap> find_lost_range(const NamespaceState& source, Sequence sequence) {
  if (sequence <= source.sequence) return source.summary.find_gap(sequence);
  return SequenceGap{source.sequence, std::numeric_limits<std::uint64_t>::max()};
}

Task<Result<std::optional<LostChanges>>> find_lost_changes(Head follower_head,
                                                           const NamespaceState& follower,
                                                           Registration registration,
                                                           const NamespaceState& source,
                                                           RequestOptions options) {
  Pool& pool = follower.refs.get_cache()->get_pool();
  const NamespaceId id = registration.namespace_id;
  const Sequence applied_sequence = follower.summary.find_cursor(id).value_or({}).sequence;
  const std::optional<SequenceGap> lost = find_lost_range(source, applied_sequence);
  if (!lost) co_return std::nullopt;
  DropCauses causes(id, *lost);
  CO_RETURN_IF_ERROR(co_await causes.read_log(pool, std::move(follower_head), options));
  LostChanges changes{.shared_sequence = lost->previous_sequence, .is_exact = causes.is_complete()};

  NamespaceSummary known;
  for (const Catalog& copy : {*pool.get_catalog_client().get_cached_catalog(),
                              source.summary.get_catalog(), follower.summary.get_catalog()}) {
    known.apply_transaction({.catalog = copy});
  }
  std::vector<std::pair<std::string, NamespaceSummary::VersionVector>> tables;
  std::vector<RecordSum> differences;
  for (const auto& [table, versions] : follower.summary.get_version_vectors()) {
    // The next writer of a table has continued the lost history.
    if (!follower.summary.depends_on_source(table, id) ||
        known.get_catalog().get_ref_writer(table, registration.name) != registration.name) {
      continue;
    }
    if (follower.summary.get_seen_sequence(table, id) >
        source.summary.get_seen_sequence(table, id)) {
      changes.tables.push_back(table);
    }
    tables.emplace_back(table, versions);
    differences.push_back(
        RecordSum::from_difference(source.refs.get_table(table), follower.refs.get_table(table)));
  }
  const TableWriters writers(known, pool.get_cached_state(), registration.name);
  CO_RETURN_IF_ERROR(co_await visit_sums(
      follower.refs.get_cache(), std::move(differences), options,
      [&](std::size_t index, RecordScanner& scanner) -> Task<Status> {
        auto& [table, seen_sequences] = tables[index];
        while (scanner.has_next_page()) {
          CO_ASSIGN_OR_RETURN(auto records, co_await scanner.read_page(options));
          for (const auto group : records | std::views::chunk_by(is_same_ref)) {
            if (group.size() > 1) continue;  // Only their manifests differ.
            auto& [named, weight] = group.front();
            named.table = table;
            const auto [origin, sequence] = named.ref.version;
            if (weight < 0 && origin == id && lost->contains(sequence))
              ++changes.inserted_ref_count;
            if (weight > 0 && sequence <= seen_sequences[origin] &&
                causes.is_lost_drop(named,
                                    writers.get_writer(table, origin) == registration.name)) {
              changes.dropped_refs.push_back(std::move(named));
            }
          }
        }
        co_return Status();
      }));
  changes.is_repaired = source.summary.get_reissued_sequence() >= applied_sequence &&
                        changes.dropped_refs.empty() && changes.tables.empty();
  co_return changes;
}

Task<Status> publish_divergence(Pool& pool, NamespaceId id, Sequence head_sequence) {
  const std::shared_ptr<const PoolState> state = pool.get_cached_state();
  const Registration* registration = state->find_registration(id);
  if (registration == nullptr || registration->is_diverged()) co_return Status();
  pool.get_runtime().record_probe("history_diverged");
  log_event(LogLevel::error, "history_diverged", "{}",
            make_divergence_error(registration->name).message);
  co_return co_await raise_sequence(pool, id, &Registration::diverged_sequence, head_sequence + 1);
}

Task<Status> publish_repair(Pool& pool, NamespaceId id, Sequence head_sequence) {
  return raise_sequence(pool, id, &Registration::repaired_sequence, head_sequence);
}

Error make_divergence_error(std::string_view member) {
  return {ErrorCode::storage_unavailable,
          fmt::format("the head of member={} lacks transactions that a follower has applied; run "
                      "`blobpool repair`",
                      member)};
}

}  // namespace blobpool
