#include "gc/round/round.h"

#include <algorithm>

#include "base/hashing.h"
#include "format/proto_conversion.h"
#include "gc/index/index_digest.h"
#include "gc/round/sweep.h"

namespace blobpool::gc {
namespace {

// Every member polls the history, as part of pool/state.
constexpr int kMaxRoundRecordCount = 32;
constexpr std::size_t kMaxErrorSize = 1024;
// What changes in one generation expires three rounds later. One more round deletes the index
// objects that the expiry wrote.
constexpr Generation kSettlingGenerationCount = kEvidenceWindow + 2;
// An upload that is abandoned changes no head, so even an idle pool is listed: hourly by default.
constexpr Generation kMaxUnlistedGenerationCount = 12;

std::uint64_t compute_activity_checksum(const HeadSet& heads) {
  std::uint64_t checksum = 0;
  for (const MemberHead& member : heads) {
    const Head& head = member.head;
    checksum = compute_checksum(
        fmt::format("{} {} {}", head.namespace_id, head.get_sequence(), member.is_retired()),
        checksum);
    for (const ContentKey& key : head.get_log_keys()) {
      checksum = compute_checksum(key.hash.get_view(), checksum + key.generation);
    }
  }
  return checksum;
}

class Round {
 public:
  Round(Job& job, const State& state, const HeadSet& heads, RoundRequest request)
      : job_(job), state_(state.collector), heads_(heads), request_(std::move(request)) {}

  Task<Result<RoundOutcome>> compute() {
    index_ = state_.index();
    index_.set_generation(generation_);
    index_.set_activity_checksum(compute_activity_checksum(heads_));
    if (request_.is_full || index_.activity_checksum() != state_.index().activity_checksum()) {
      index_.set_changed_generation(generation_);
    }
    outcome_.record.set_generation(generation_);
    if (is_idle()) {
      job_.get_runtime().record_probe("gc_idle_round");
      co_return std::move(outcome_);
    }
    BuiltIndex built;
    // The index of 100 million blobs takes 14 sequential pages to list.
    CO_RETURN_IF_ERROR(co_await run_in_parallel(job_.get_runtime(), has_metadata_backlog() ? 1 : 2,
                                                2, [&](std::size_t index) -> Task<Status> {
                                                  if (index == 1)
                                                    co_return co_await sweep_.list_index_objects();
                                                  CO_ASSIGN_OR_RETURN(built, co_await build());
                                                  co_return Status();
                                                }));
    *index_.mutable_cursors() = built.cursors;
    outcome_.record.set_is_full(request_.is_full);
    outcome_.record.set_read_manifest_count(built.read_manifest_count);
    if (request_.is_full) index_.set_full_round_generation(generation_);
    CO_RETURN_IF_ERROR(co_await sweep(built.root));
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

  [[nodiscard]] bool is_idle() const {
    return generation_ > index_.changed_generation() + kSettlingGenerationCount &&
           generation_ < index_.unlisted_generation() + kMaxUnlistedGenerationCount &&
           generation_ > state_.requested_generation() && !is_small();
  }

  Task<Result<BuiltIndex>> build() {
    BuildRequest request{.generation = generation_};
    if (request_.save_round) {
      request.save_round = [this](proto::SavedRound saved) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const ContentKey key,
                            co_await job_.write_message(ObjectType::saved_round, std::move(saved)));
        co_return co_await request_.save_round(key);
      };
    }
    if (request_.save_round && state_.progress().has_saved_round()) {
      CO_ASSIGN_OR_RETURN(
          auto saved, co_await job_.read_message<proto::SavedRound>(
                          ObjectType::saved_round, read_message(state_.progress().saved_round())));
      if (saved.generation() == generation_ && (saved.is_full() || !request_.is_full)) {
        request_.is_full = saved.is_full();
        request.saved_round = std::move(saved);
        // The heads have moved on from the saved cursors, so the next round must not be idle.
        index_.clear_activity_checksum();
        index_.set_changed_generation(generation_);
      }
    }
    if (!request_.is_full) request.base = &state_.index();
    const bool is_verified = job_.get_tuning().verify_incremental_rounds && request_.save_round &&
                             !request_.is_full && !request.saved_round;
    CO_ASSIGN_OR_RETURN(BuiltIndex built, co_await build_index(job_, heads_, std::move(request)));
    if (is_verified) CO_RETURN_IF_ERROR(co_await compare_with_full_build(built.root));
    co_return built;
  }

  Task<Status> compare_with_full_build(const IndexRoot& root) {
    Job job(job_.get_pool(), job_.get_tuning(),
            {.check_active = [this] { return job_.check_active(); }});
    CO_ASSIGN_OR_RETURN(const BuiltIndex full,
                        co_await build_index(job, heads_, {.generation = generation_}));
    CO_ASSIGN_OR_RETURN(const std::uint64_t expected_digest,
                        co_await compute_index_digest(job, full.root, generation_));
    CO_ASSIGN_OR_RETURN(const std::uint64_t digest,
                        co_await compute_index_digest(job_, root, generation_));
    job_.get_runtime().record_probe(digest == expected_digest ? "gc_rounds_agree"
                                                              : "gc_rounds_disagree");
    co_return Status();
  }

  Task<Status> sweep(IndexRoot& root) {
    // Blobs that await their deletion would be found, and counted, again.
    const bool has_no_backlog = std::ranges::all_of(
        state_.pending_deletes(), [](const auto& deletes) { return deletes.blob_count() == 0; });
    const bool is_listing_small =
        is_small() && has_no_backlog &&
        root.blobs.get_record_count() < job_.get_tuning().small_pool_blob_count;
    const bool is_listing_complete = request_.is_full || is_listing_small;
    CO_RETURN_IF_ERROR(co_await sweep_.find_orphans(
        root.blobs, is_listing_complete ? 0 : index_.unlisted_generation(), is_listing_small));
    index_.set_unlisted_generation(get_window_start(generation_));
    job_.begin_phase("writing delete lists");
    CO_RETURN_IF_ERROR(co_await sweep_.remove_expired_blobs(root.blobs));
    CO_ASSIGN_OR_RETURN(std::vector<ContentKey> named_keys, co_await write_root(root));
    CO_RETURN_IF_ERROR(co_await find_unnamed_objects(std::move(named_keys)));
    CO_ASSIGN_OR_RETURN(outcome_.deletes, co_await sweep_.finish());
    proto::RoundRecord& record = outcome_.record;
    for (const proto::PendingDeletes& deletes : outcome_.deletes) {
      record.set_dead_blob_count(record.dead_blob_count() + deletes.blob_count());
      record.set_dead_bytes(record.dead_bytes() + deletes.blob_bytes());
    }
    co_return Status();
  }

  Task<Status> find_unnamed_objects(std::vector<ContentKey> named_keys) {
    if (has_metadata_backlog()) {
      // A later round, which must not be idle, lists them.
      index_.set_changed_generation(generation_);
      co_return Status();
    }
    for (const proto::PendingDeletes& deletes : state_.pending_deletes()) {
      named_keys.push_back(read_message(deletes.list()));
    }
    CO_RETURN_IF_ERROR(co_await sweep_.find_unnamed_log_objects(heads_));
    co_return co_await sweep_.find_unnamed_index_objects(std::move(named_keys));
  }

  /// Returns the keys of all objects of the index.
  Task<Result<std::vector<ContentKey>>> write_root(const IndexRoot& root) {
    std::vector<ContentKey> keys = root.get_object_keys();
    index_.set_blob_count(root.blobs.get_record_count());
    index_.clear_byte_count();
    index_.clear_referenced_bytes();
    index_.clear_dead_space();
    for (const IndexShard& shard : root.blobs.shards) {
      index_.set_byte_count(index_.byte_count() + shard.byte_count);
      index_.set_referenced_bytes(index_.referenced_bytes() + shard.referenced_bytes);
      index_.set_dead_space(index_.dead_space() + shard.dead_space);
    }
    if (keys.empty()) {
      index_.clear_root();
      co_return keys;
    }
    proto::IndexRoot message;
    write_message(root, message);
    const Bytes content =
        co_await job_.offload([&] { return seal_envelope(ObjectType::index_root, message); });
    if (compute_hash(content.get_view()) != read_message(index_.root()).hash) {
      CO_ASSIGN_OR_RETURN(const ContentKey key, co_await job_.write_object(content));
      write_message(key, *index_.mutable_root());
    }
    keys.push_back(read_message(index_.root()));
    co_return keys;
  }

  Job& job_;
  const proto::CollectorState& state_;
  const HeadSet& heads_;
  RoundRequest request_;
  Generation generation_ = request_.generation;
  Sweep sweep_{job_, generation_};
  RoundOutcome outcome_;
  proto::PublishedIndex& index_ = outcome_.index;
};

bool is_refused(const proto::PendingDeletes& deletes) { return deletes.refused_generation() > 0; }

/// A round stays until its deletes have been tried, because callers wait for them and report them.
void trim_history(proto::CollectorState& collector) {
  const auto keeps_oldest_round = [&](const proto::PendingDeletes& deletes) {
    return !is_refused(deletes) && deletes.generation() <= collector.rounds(0).generation();
  };
  while (collector.rounds_size() > kMaxRoundRecordCount &&
         std::ranges::none_of(collector.pending_deletes(), keeps_oldest_round)) {
    collector.mutable_rounds()->DeleteSubrange(0, 1);
  }
}

/// Lets the heads trim what the index covers, and removes the members that it no longer covers.
void update_registrations(const proto::PublishedIndex& index, const HeadSet& heads,
                          std::vector<Registration>& registrations) {
  for (const proto::LogCursor& cursor : index.cursors()) {
    const NamespaceId id{cursor.namespace_id()};
    const auto registration = std::ranges::find(registrations, id, &Registration::namespace_id);
    if (registration == registrations.end()) continue;
    registration->collected_sequence = cursor.sequence();
    const bool has_left_window = std::ranges::any_of(heads, [&](const MemberHead& member) {
      return member.head.namespace_id == id &&
             !is_in_window(member.head.generation, index.generation());
    });
    if (cursor.is_retired() && has_left_window) registrations.erase(registration);
  }
}

}  // namespace

bool is_full_round_due(const State& state, Generation generation, const CollectorTuning& tuning) {
  const Generation last_full = state.collector.index().full_round_generation();
  const Generation requested = state.collector.requested_full_generation();
  const auto& rounds = state.collector.rounds();
  return last_full == 0 || generation >= last_full + tuning.full_round_interval ||
         (requested > last_full && requested <= generation) ||
         (!rounds.empty() && !rounds.rbegin()->error().empty());
}

Task<Result<RoundOutcome>> compute_round(Job& job, const State& state, const HeadSet& heads,
                                         RoundRequest request) {
  Result<RoundOutcome> outcome = co_await Round(job, state, heads, std::move(request)).compute();
  co_await job.release_memory();
  co_return outcome;
}

RoundOutcome make_damage_outcome(const RoundRequest& request, const Error& damage) {
  RoundOutcome outcome;
  outcome.record.set_generation(request.generation);
  outcome.record.set_is_full(request.is_full);
  outcome.record.set_error(damage.message.substr(0, kMaxErrorSize));
  return outcome;
}

Status publish_round(const RoundOutcome& outcome, const HeadSet& heads, State& state) {
  if (state.pool.generation != outcome.record.generation()) {
    return make_error(ErrorCode::conflict, "the pool has advanced to generation={}",
                      state.pool.generation);
  }
  if (state.has_round_ended()) return {};
  proto::CollectorState& collector = state.collector;
  collector.clear_progress();
  *collector.add_rounds() = outcome.record;
  trim_history(collector);
  if (outcome.record.error().empty()) {
    *collector.mutable_index() = outcome.index;
    auto& pending = *collector.mutable_pending_deletes();
    // A full round has found the refused blobs again.
    if (outcome.record.is_full()) {
      pending.erase(std::ranges::remove_if(pending, is_refused).begin(), pending.end());
    }
    pending.Add(outcome.deletes.begin(), outcome.deletes.end());
    update_registrations(outcome.index, heads, state.pool.registrations);
    return {};
  }
  // The full round that follows needs no log before its window, so heads need not grow meanwhile.
  for (Registration& registration : state.pool.registrations) {
    for (const MemberHead& member : heads) {
      if (member.head.namespace_id != registration.namespace_id) continue;
      registration.collected_sequence = member.head.get_sequence();
    }
  }
  return {};
}

}  // namespace blobpool::gc
