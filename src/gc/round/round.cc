#include "gc/round/round.h"

#include <algorithm>
#include <ranges>

#include "base/hashing.h"
#include "base/log.h"
#include "base/safety_rule.h"
#include "base/when_all.h"
#include "format/proto_conversion.h"
#include "gc/index/index_damage.h"
#include "gc/round/backup_use.h"
#include "gc/round/retained_parts.h"
#include "gc/round/sweep.h"

namespace blobpool::gc {
namespace {

constexpr std::size_t kMaxErrorSize = 1024;
// What changes in one generation expires three rounds later. One more round deletes the index
// objects that the expiry wrote.
constexpr Generation kSettlingGenerationCount = kEvidenceWindow + 2;
// An upload that is abandoned changes no head, so even an idle pool is listed: hourly by default.
constexpr Generation kMaxUnlistedGenerationCount = 12;
// At 100 million blobs, a full round checks three times a day whether damage has been repaired, and
// the stopped members are measured hourly.
constexpr std::uint64_t kRecheckedRecordsPerGeneration = 1'000'000;
constexpr std::uint64_t kMeasuredRecordsPerGeneration = 8'000'000;

/// The generations between two repetitions of optional work that reads the whole pool, so that it
/// reads about `record_count` records per generation.
Generation get_scan_interval(const proto::PublishedIndex& index, std::uint64_t record_count) {
  return 1 + ((index.blob_count() + index.manifest_count()) / record_count);
}

std::uint64_t compute_activity_checksum(const HeadSet& heads) {
  std::uint64_t checksum = 0;
  for (const MemberHead& member : heads) {
    const Head& head = member.head;
    checksum = compute_checksum(
        fmt::format("{} {} {} {} {} {}", head.namespace_id, head.get_sequence(),
                    head.get_chain_checksum(), member.is_retired(), member.is_stopped(),
                    member.damage ? member.damage->etag : "intact"),
        checksum);
    for (const ContentKey& key : head.get_log_keys()) {
      checksum = compute_checksum(key.hash.get_view(), checksum + key.generation);
    }
  }
  return checksum;
}

class Round {
 public:
  Round(IndexStore& store, const State& state, const HeadSet& heads, RoundRequest request)
      : store_(store),
        pool_state_(state.pool),
        state_(state.collector),
        heads_(heads),
        request_(std::move(request)) {}

  /// With `is_index_damaged` it reads neither the published index nor a saved round.
  Task<Result<RoundOutcome>> compute(bool is_index_damaged) {
    BLOBPOOL_ASSERT(generation_ > state_.index().generation());
    index_ = state_.index();
    index_.set_generation(generation_);
    index_.set_activity_checksum(compute_activity_checksum(heads_));
    extend_repair_quarantine();
    if (request_.is_full || has_retention_ended() ||
        index_.activity_checksum() != state_.index().activity_checksum()) {
      index_.set_changed_generation(generation_);
    }
    outcome_.record.set_generation(generation_);
    if (is_idle()) {
      job_.get_runtime().record_probe("gc_idle_round");
    } else {
      if (!is_index_damaged) CO_RETURN_IF_ERROR(co_await read_saved_round());
      // The index of 100 million blobs takes 14 sequential pages to list.
      CO_RETURN_IF_ERROR(
          co_await when_all(job_.get_runtime(), update_index(), list_index_objects()));
      CO_RETURN_IF_ERROR(co_await update_retained_parts());
      CO_RETURN_IF_ERROR(co_await sweep_garbage());
    }
    outcome_.record.set_error(format_damage(index_.damage()));
    co_return std::move(outcome_);
  }

 private:
  [[nodiscard]] bool is_small() const {
    return state_.index().blob_count() < job_.get_tuning().small_pool_blob_count;
  }

  /// Log and index objects that await their deletion would be found again by every round, so such a
  /// backlog would grow by its own size each time.
  [[nodiscard]] bool has_metadata_backlog() const {
    return std::ranges::any_of(state_.pending_deletes(), [](const auto& deletes) {
      return deletes.key_count() > deletes.blob_count();
    });
  }

  /// No fence changes the ETag of a damaged head, so a repair's PUT of it can land at any time. The
  /// blobs that this head names were uploaded before the end of the repair's quarantine.
  void extend_repair_quarantine() {
    const Generation last_generation = state_.requested_quarantine_generation();
    const auto is_damaged = [](const MemberHead& member) { return member.damage.has_value(); };
    if (last_generation > 0 && last_generation < generation_ &&
        std::ranges::any_of(heads_, is_damaged)) {
      add_quarantine(index_, last_generation + 1);
    }
  }

  [[nodiscard]] bool has_retention_ended() const {
    return get_retained_bound(index_) < get_retained_bound(state_.index());
  }

  [[nodiscard]] bool is_idle() const {
    return generation_ > index_.changed_generation() + kSettlingGenerationCount &&
           generation_ < index_.unlisted_generation() + kMaxUnlistedGenerationCount &&
           generation_ > state_.requested_generation() && !is_small();
  }

  Task<Status> read_saved_round() {
    if (!request_.save_round || !state_.progress().has_saved_round()) co_return Status();
    CO_ASSIGN_OR_RETURN(
        saved_round_, co_await store_.read_message<proto::SavedRound>(
                          ObjectType::saved_round, read_message(state_.progress().saved_round())));
    // The sweep reads the current heads, and needs a bound on what each damaged one can name.
    const auto is_newly_damaged = [&](const MemberHead& member) {
      return member.damage && !find_index_cursor(saved_round_.cursors(), member.head.namespace_id)
                                   .has_damaged_etag();
    };
    if (std::ranges::any_of(heads_, is_newly_damaged)) saved_round_.Clear();
    co_return Status();
  }

  Task<Status> list_index_objects() {
    if (has_metadata_backlog()) co_return Status();
    co_return co_await sweep_.list_index_objects();
  }

  Task<Status> update_index() {
    const proto::PublishedIndex& published = state_.index();
    CO_ASSIGN_OR_RETURN(const HistoryRelation relation,
                        co_await compare_histories(job_, published.cursors(), heads_));
    if (relation == HistoryRelation::diverged ||
        generation_ <= state_.requested_quarantine_generation()) {
      add_quarantine(index_, generation_ + 1);
    }
    request_.is_full = request_.is_full || relation != HistoryRelation::continued;
    const bool is_resumed = saved_round_.generation() == generation_ && saved_round_.has_damage() &&
                            (saved_round_.is_full() || !request_.is_full);
    if (is_resumed) request_.is_full = saved_round_.is_full();
    CO_ASSIGN_OR_RETURN(
        BuiltIndex built,
        co_await build_index(store_, heads_,
                             {generation_, request_.is_full, published,
                              is_resumed ? std::optional(std::move(saved_round_)) : std::nullopt,
                              request_.save_round}));
    root_ = std::move(built.root);
    *index_.mutable_cursors() = built.cursors;
    *index_.mutable_damage() = built.damage;
    if (built.damage.dropped_bound() > 0) add_quarantine(index_, built.damage.dropped_bound());
    index_.mutable_damage()->clear_dropped_bound();
    // Writers may have deduplicated onto the blobs that the previous index counted in error.
    if (built.damage.overcounted_bound() < published.damage().overcounted_bound()) {
      add_quarantine(index_, published.damage().overcounted_bound());
    }
    if (!job_.get_runtime().is_enforced(SafetyRule::quarantine_lost_evidence))
      index_.clear_quarantine();
    outcome_.record.set_is_full(request_.is_full);
    outcome_.record.set_read_manifest_count(built.read_manifest_count);
    if (request_.is_full) {
      index_.set_full_round_generation(generation_);
      index_.set_changed_generation(generation_);
    }
    if (is_resumed) {
      // The heads have moved on from the saved cursors, so the next round must not be idle.
      index_.clear_activity_checksum();
      index_.set_changed_generation(generation_);
    }
    const auto& observe_index = job_.get_tuning().observe_incremental_index;
    if (!observe_index || request_.is_full || is_resumed || is_inexact(built.damage) ||
        get_retained_bound(index_) > 0) {
      co_return Status();
    }
    co_return co_await observe_index(store_, heads_, root_, generation_);
  }

  Task<Status> update_retained_parts() {
    const bool has_same_members = std::ranges::equal(
        heads_ | std::views::filter(&MemberHead::is_stopped), index_.retained_parts(), {},
        [](const MemberHead& member) { return std::to_underlying(member.head.namespace_id); },
        &proto::RetainedParts::namespace_id);
    if (has_same_members &&
        generation_ < index_.retained_parts_generation() +
                          get_scan_interval(index_, kMeasuredRecordsPerGeneration)) {
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(const std::vector<proto::RetainedParts> members,
                        co_await job_.send_request([&](RequestOptions) {
                          return measure_retained_parts(store_, heads_, root_.manifests);
                        }));
    index_.mutable_retained_parts()->Assign(members.begin(), members.end());
    index_.set_retained_parts_generation(generation_);
    co_return Status();
  }

  Task<Status> sweep_garbage() {
    CO_ASSIGN_OR_RETURN(const bool is_backup,
                        co_await is_updatable_backup(job_, pool_state_, heads_));
    if (is_backup) add_quarantine(index_, generation_ + 1);
    const Generation retained_bound = get_retained_bound(index_);
    sweep_.retain_blobs(retained_bound);
    // Blobs that await their deletion would be found, and counted, again.
    const bool has_no_backlog = std::ranges::all_of(
        state_.pending_deletes(), [](const auto& deletes) { return deletes.blob_count() == 0; });
    const bool is_listing_small =
        is_small() && has_no_backlog &&
        root_.blobs.get_record_count() < job_.get_tuning().small_pool_blob_count;
    const bool is_listing_complete = request_.is_full || is_listing_small || has_retention_ended();
    CO_RETURN_IF_ERROR(co_await sweep_.find_orphans(
        root_.blobs, is_listing_complete ? 0 : index_.unlisted_generation(), is_listing_small));
    index_.set_unlisted_generation(get_window_start(generation_));
    job_.begin_phase("writing delete lists");
    CO_RETURN_IF_ERROR(co_await sweep_.remove_expired_blobs(root_.blobs));
    CO_ASSIGN_OR_RETURN(std::vector<ContentKey> named_keys, co_await write_root());
    CO_RETURN_IF_ERROR(co_await find_unnamed_objects(std::move(named_keys), is_backup));
    CO_ASSIGN_OR_RETURN(outcome_.deletes, co_await sweep_.finish());
    proto::RoundRecord& record = outcome_.record;
    for (const proto::PendingDeletes& deletes : outcome_.deletes) {
      record.set_dead_blob_count(record.dead_blob_count() + deletes.blob_count());
      record.set_dead_bytes(record.dead_bytes() + deletes.blob_bytes());
    }
    co_return Status();
  }

  Task<Status> find_unnamed_objects(std::vector<ContentKey> named_keys, bool is_backup) {
    if (has_metadata_backlog()) {
      // A later round, which must not be idle, lists them.
      index_.set_changed_generation(generation_);
      co_return Status();
    }
    for (const proto::PendingDeletes& deletes : state_.pending_deletes()) {
      named_keys.push_back(read_message(deletes.list()));
    }
    if (is_backup) {
      CO_ASSIGN_OR_RETURN(const BackupInventory inventory,
                          co_await read_backup_inventory(store_, pool_state_));
      named_keys.append_range(inventory.object_keys);
    } else {
      CO_RETURN_IF_ERROR(co_await sweep_.find_unnamed_log_objects(heads_));
    }
    co_return co_await sweep_.find_unnamed_index_objects(std::move(named_keys));
  }

  /// Returns the keys of all objects of the index.
  Task<Result<std::vector<ContentKey>>> write_root() {
    std::vector<ContentKey> keys = root_.get_object_keys();
    index_.set_blob_count(root_.blobs.get_record_count());
    index_.set_manifest_count(root_.manifests.get_record_count());
    index_.clear_oldest_partial_generation();
    index_.clear_byte_count();
    index_.clear_referenced_bytes();
    index_.clear_dead_space();
    for (const IndexShard& shard : root_.blobs.shards) {
      index_.set_byte_count(index_.byte_count() + shard.byte_count);
      index_.set_referenced_bytes(index_.referenced_bytes() + shard.referenced_bytes);
      index_.set_dead_space(index_.dead_space() + shard.dead_space);
      if (const std::optional<Generation> oldest = shard.oldest_partial_generation;
          oldest && (!index_.has_oldest_partial_generation() ||
                     *oldest < index_.oldest_partial_generation())) {
        index_.set_oldest_partial_generation(*oldest);
      }
    }
    if (keys.empty()) {
      index_.clear_root();
      co_return keys;
    }
    proto::IndexRoot message;
    write_message(root_, message);
    const Bytes content =
        co_await job_.offload([&] { return seal_envelope(ObjectType::index_root, message); });
    if (compute_hash(content.get_view()) != read_message(index_.root()).hash) {
      CO_ASSIGN_OR_RETURN(const ContentKey key, co_await store_.write_object(content));
      write_message(key, *index_.mutable_root());
    }
    keys.push_back(read_message(index_.root()));
    co_return keys;
  }

  IndexStore& store_;
  Job& job_ = store_.get_job();
  const PoolState& pool_state_;
  const proto::CollectorState& state_;
  const HeadSet& heads_;
  RoundRequest request_;
  Generation generation_ = request_.generation;
  Sweep sweep_{store_, generation_};
  proto::SavedRound saved_round_;
  IndexRoot root_;
  RoundOutcome outcome_;
  proto::PublishedIndex& index_ = outcome_.index.emplace();
};

}  // namespace

bool is_full_round_due(const State& state, Generation generation, const CollectorTuning& tuning) {
  const proto::CollectorState& collector = state.collector;
  const proto::PublishedIndex& index = collector.index();
  const Generation last_full = index.full_round_generation();
  const Generation requested = collector.requested_full_generation();
  Generation interval = tuning.full_round_interval;
  if (is_inexact(index.damage())) {
    interval = std::min(interval, get_scan_interval(index, kRecheckedRecordsPerGeneration));
  }
  const bool has_last_round_failed =
      !collector.rounds().empty() && collector.rounds().rbegin()->generation() > index.generation();
  // A caller must not be told of damage that has been repaired.
  const bool is_recheck_requested =
      !index.damage().messages().empty() && generation <= collector.requested_generation();
  // A full round lists the blobs of a backlog again, so at a short interval that would never end.
  const bool has_backlog =
      std::ranges::any_of(collector.pending_deletes(), [&](const auto& deletes) {
        return deletes.blob_count() > 0 && deletes.refused_generation() == 0 &&
               deletes.generation() <= last_full;
      });
  return last_full == 0 || (generation >= last_full + interval && !has_backlog) ||
         (requested > last_full && requested <= generation) || has_last_round_failed ||
         is_recheck_requested;
}

Task<Result<RoundOutcome>> compute_round(Job& job, const State& state, const HeadSet& heads,
                                         RoundRequest request) {
  job.get_runtime().record_probe("gc_round_started");
  IndexStore store(job, request.save_round ? std::optional(request.generation) : std::nullopt);
  Result<RoundOutcome> outcome = co_await Round(store, state, heads, request).compute(false);
  if (!outcome && is_damage_error(outcome.error())) {
    job.get_runtime().record_probe("gc_index_rebuilt");
    log_event(LogLevel::warning, "gc_index_rebuilt", "{}", outcome.error());
    request.is_full = true;
    outcome = co_await Round(store, state, heads, request).compute(true);
  }
  co_await store.release_memory();
  co_return outcome;
}

RoundOutcome make_failure_outcome(const RoundRequest& request, const Error& error) {
  RoundOutcome outcome;
  outcome.record.set_generation(request.generation);
  outcome.record.set_is_full(request.is_full);
  outcome.record.set_error(error.message.substr(0, kMaxErrorSize));
  return outcome;
}

}  // namespace blobpool::gc
