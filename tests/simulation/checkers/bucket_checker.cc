#include "simulation/checkers/bucket_checker.h"

#include <algorithm>
#include <ranges>

#include "format/collector.pb.h"
#include "format/manifest.h"
#include "format/pool.h"
#include "refs/head/store_clock.h"
#include "refs/head/void_snapshot.h"
#include "simulation/checkers/handover_checker.h"

namespace blobpool::simulation {
namespace {

/// Ignores the manifests, which relocations change.
bool is_same_ref(const NamedRef& left, NamedRef right) {
  right.ref.manifest = left.ref.manifest;
  return left == right;
}

/// True if a transaction of `history` itself, from `first_index` on, has created `named`.
bool is_created_since(const NamespaceHistory& history, const NamedRef& named,
                      StateIndex first_index) {
  const Version& version = named.ref.version;
  return version.origin == history.id &&
         version.sequence >= history.states.at(first_index).sequence;
}

/// True if `transaction` of `head` only creates the snapshot of the batch that a register has
/// voided.
bool is_saving_void_batch(const Head& head, const Transaction& transaction) {
  return head.verdict && head.verdict->kind == VerdictKind::unrecorded &&
         transaction.sequence > head.verdict->last_sequence && !transaction.cursor &&
         transaction.drops.empty() && !transaction.puts.empty() &&
         std::ranges::all_of(transaction.puts, [](const NamedRef& put) {
           return find_void_snapshot(put.table).has_value();
         });
}

}  // namespace

BucketChecker::BucketChecker(const EventLoop& loop, Recorder& recorder, PoolHistory& history,
                             emulator::SimulatedBucket& bucket, Observer observer)
    : loop_(loop),
      recorder_(recorder),
      history_(history),
      bucket_(bucket),

      observer_(std::move(observer)) {
  bucket.set_write_observer([this](const emulator::AppliedWrite& write) {
    if (!recorder_.has_violation()) check_write(write);
  });
}

void BucketChecker::check_write(const emulator::AppliedWrite& write) {
  const std::string key(write.key);
  recorder_.record_event("{} {} {:.40} {}", write.access_key, write.object ? "PUT" : "DELETE", key,
                         write.object ? write.object->info.etag : "");
  if (!write.object) return check_delete(key);

  const Bytes body = write.object->body.flatten();
  Status status;
  if (key.starts_with("heads/")) {
    status = check_head(write.access_key, *write.object);
  } else if (key == kPoolStateKey) {
    status = check_pool_state(body);
  } else if (key == kPoolCatalogKey) {
    status = decode_catalog(body).transform([this](Catalog catalog) {
      history_.table_catalogs.push_back(std::move(catalog));
      check_catalog_change(recorder_, history_);
    });
  } else if (parse_content_key(key) && !history_.lost_keys.contains(key) &&
             contents_.try_emplace(key, body).first->second != body) {
    recorder_.report_violation("immutable_object_changed", "key={}", key);
  }
  if (const auto content_key = parse_content_key(key);
      content_key && !is_in_window(content_key->generation, generation_)) {
    history_.unlisted_keys.insert(key);
  }
  if (!status) recorder_.report_violation("invalid_log", "key={}: {}", key, status.error());
}

Status BucketChecker::check_pool_state(const Bytes& body) {
  ASSIGN_OR_RETURN(const PoolState state, decode_pool_state(body));
  if (state.generation < generation_) {
    recorder_.report_violation("generation_decreased", "generation={}", state.generation);
  }
  if (state.generation != generation_) recorder_.record_event("generation={}", state.generation);
  generation_ = state.generation;
  for (const auto& [id, history] : history_.namespaces) {
    if (history_.lost_keys.contains(make_head_key(id))) extend_lost_evidence(history);
  }
  if (proto::CollectorState collector;
      history_.damage_end != WallTime() &&
      collector.ParseFromString(state.collector_state.get_view())) {
    const proto::PublishedIndex& index = collector.index();
    overcount_generations_[index.damage().overcounted_bound()] = index.generation();
  }
  for (const Registration& registration : state.registrations) {
    history_.namespaces.at(registration.namespace_id).member = registration.name;
  }
  for (const auto& [id, history] : history_.namespaces) {
    if (history.member.empty() || history.is_retired()) continue;
    const Registration* newest = state.find_registration(history.member);
    if (newest == nullptr || newest->namespace_id != id) {
      recorder_.report_violation("registration_lost", "member={}", history.member);
    }
  }
  return {};
}

Status BucketChecker::check_head(std::string_view writer_name,
                                 const emulator::StoredObject& object) {
  ASSIGN_OR_RETURN(Head head, decode_head(object.body.flatten()));
  NamespaceHistory& history = history_.namespaces[head.namespace_id];
  history.id = head.namespace_id;
  ProcessHistory& writer = history_.processes.find(writer_name)->second;
  recorder_.record_event("  head of {}: {} epoch={} generation={} sequence={} carried_count={}",
                         history.member, get_head_state_name(head.state), head.epoch,
                         head.generation, head.get_sequence(), head.carried_blobs.size());
  if (history_.lost_keys.contains(make_head_key(history.id))) {
    observer_.observe_rebuilt_head(head);
    return {};
  }
  const bool is_late = lease_checker_.is_late(history, writer);
  std::optional<PreparedBatch> prepared_batch;
  if (head.is_prepare) {
    prepared_batch = {head.get_chain_checksum(), is_late};
    if (is_late) recorder_.record_probe("store", "late_batch");
    head.generation = std::min(head.generation, head.log.back().generation);
    head.remove_last_batch();
  }
  const bool is_confirming_batch =
      std::exchange(writer.is_confirming_by_renewal, false) && head.epoch == history.head.epoch;
  exposed_blobs_.clear();
  resolve_last_batch(history, head, writer);
  if ((history.is_retired() && head.state != HeadState::retired) ||
      head.epoch < history.head.epoch || head.generation < history.head.generation ||
      head.get_sequence() < history.get_sequence()) {
    recorder_.report_violation("head_regressed", "member={} had epoch={} generation={} sequence={}",
                               history.member, history.head.epoch, history.head.generation,
                               history.get_sequence());
    return {};
  }
  // The write that ends an epoch needs no lease, and its transactions no confirmation.
  const bool is_commit =
      head.get_sequence() > history.get_sequence() && head.epoch == history.head.epoch;
  lease_checker_.check_prepared_batch(history, head, writer, is_commit);
  history.prepared_batch = prepared_batch;
  if (is_commit) {
    history.last_batch = {
        history.states.size(),  &writer,       loop_.get_time(), is_late, history.manifests,
        history.chain_checksum, head.witnesses};
    if (is_late)
      recorder_.record_probe("store", head.is_single_write ? "late_single_write" : "late_commit");
  }
  lease_checker_.update_leases(history, head, writer);

  for (const CarriedBlob& blob : history.head.carried_blobs) {
    exposed_blobs_.insert(make_blob_key(blob.key));
  }
  for (const CarriedBlob& blob : head.carried_blobs) {
    contents_.try_emplace(make_blob_key(blob.key), blob.content);
  }
  RETURN_IF_ERROR(append_batches(history, head, writer));
  if (history.unsaved_void_refs.any()) {
    recorder_.report_violation("void_batch_unsaved", "member={} refs={}", history.member,
                               history_.catalog.describe_refs(history.unsaved_void_refs));
  }
  if (history.holder == nullptr || (history.holder == &writer && !is_confirming_batch)) {
    history.confirmed_index =
        history.last_batch ? history.last_batch->first_index - 1 : history.get_last_index();
  }
  check_new_log_keys(history, head);
  if (head.checkpoint.sequence != history.head.checkpoint.sequence) {
    RETURN_IF_ERROR(check_checkpoint(history, head.checkpoint));
  }
  history.head = std::move(head);
  if (history.is_retired()) return {};

  check_blobs_exist(history, exposed_blobs_);
  check_packs_exist(history);
  for (const ContentKey& log_key : history.head.get_log_keys()) {
    if (const std::string key = make_log_key(history.id, log_key); !bucket_.find_body(key)) {
      recorder_.report_violation("dangling_log_key", "member={} key={}", history.member, key);
    }
  }
  return {};
}

void BucketChecker::resolve_last_batch(NamespaceHistory& history, const Head& head,
                                       const ProcessHistory& writer) {
  const std::optional<LastBatch> batch = std::exchange(history.last_batch, std::nullopt);
  if (!batch) return;
  lease_checker_.check_registers(history, *batch);
  // The log's chain of checksums shows whether the head agrees with its verdict.
  if (!head.verdict || head.verdict->kind == VerdictKind::kept ||
      head.verdict->last_sequence != history.get_sequence()) {
    lease_checker_.check_kept_batch(*batch, writer);
    return;
  }
  recorder_.record_event("  the last batch is void: {}", get_verdict_name(head.verdict->kind));
  lease_checker_.check_void_batch(history, *batch);
  if (head.verdict->kind == VerdictKind::unrecorded) {
    const RefSet changed =
        history.states.back().live ^ history.states.at(batch->first_index - 1).live;
    for (const RefId id : history_.catalog.list_ids(changed & history.states.back().live)) {
      const NamedRef& put = history_.catalog.get_ref(id);
      history.unsaved_void_refs[id] =
          !is_hidden_table(put.table) && is_created_since(history, put, batch->first_index);
    }
  }
  history.states.resize(batch->first_index);
  for (const auto& [key, ends] : batch->grace_ends) {
    if (grace_ends_.at(key) == ends.second) grace_ends_[key] = ends.first;
  }
  history.manifests = batch->previous_manifests;
  history.chain_checksum = batch->previous_checksum;
  for (const ManifestId& manifest : history.manifests | std::views::values) {
    exposed_blobs_.insert_range(blobs_by_manifest_[manifest]);
  }
  observer_.observe_truncation(history);
}

Status BucketChecker::append_batches(NamespaceHistory& history, const Head& head,
                                     const ProcessHistory& writer) {
  std::uint64_t& checksum = history.chain_checksum;
  for (const LogEntry& entry : head.log) {
    if (entry.last_sequence <= history.get_sequence()) continue;
    Bytes segment = entry.segment.inline_content;
    if (entry.segment.key) {
      ASSIGN_OR_RETURN(segment, find_content(make_log_key(history.id, *entry.segment.key)));
    }
    ASSIGN_OR_RETURN(const std::vector<Bytes> encoded_batches, decode_segment(segment));
    for (const Bytes& encoded : encoded_batches) {
      ASSIGN_OR_RETURN(Batch batch, decode_batch(encoded));
      if (batch.previous_checksum != std::exchange(checksum, get_chain_checksum(encoded))) {
        return make_error(ErrorCode::corrupt, "the batch does not continue the committed log");
      }
      for (Transaction& transaction : batch.transactions) {
        RETURN_IF_ERROR(expand_tables(history.id, transaction));
        RETURN_IF_ERROR(append_transaction(history, transaction, batch.generation));
        if (!transaction.catalog.is_empty() && head.state == HeadState::fenced)
          lease_checker_.end_lease(history, writer);
        if (is_saving_void_batch(head, transaction)) {
          for (const NamedRef& copy : transaction.puts)
            history.unsaved_void_refs &= ~history_.catalog.select_void_originals(copy);
        } else {
          observer_.observe_transaction(history, writer, transaction);
        }
      }
    }
  }
  if (checksum == head.get_chain_checksum() && history.get_sequence() == head.get_sequence()) {
    return {};
  }
  return make_error(ErrorCode::corrupt, "the head's log differs from the committed one");
}

Status BucketChecker::append_transaction(NamespaceHistory& history, const Transaction& transaction,
                                         Generation generation) {
  if (transaction.sequence <= history.highest_sequence) {
    return make_error(ErrorCode::corrupt, "sequence={} is used again", transaction.sequence);
  }
  RefCatalog& catalog = history_.catalog;
  CommittedState state = history.states.back();
  state.sequence = history.highest_sequence = transaction.sequence;
  state.follow_rules = transaction.follow_rules.value_or(state.follow_rules);
  state.add_entries(transaction.catalog);
  RefSet drops;
  RefSet puts;
  for (const NamedRef& drop : transaction.drops) {
    const RefId id = catalog.intern_ref(drop);
    RETURN_IF_ERROR(release_manifest(history, drop, generation));
    std::erase(state.order, id);
    drops.set(id);
  }
  for (const NamedRef& put : transaction.puts) {
    const RefId id = catalog.intern_ref(put);
    if (state.seen[id] || !is_same_ref(catalog.get_ref(id), put)) {
      recorder_.report_violation("ref_resurrected", "member={} part={}", history.member, put.part);
    }
    RETURN_IF_ERROR(name_manifest(history, put, generation));
    state.order.push_back(id);
    puts.set(id);
  }
  for (const Relocation& relocation : transaction.relocations) {
    RETURN_IF_ERROR(relocate_ref(history, relocation, generation));
  }
  for (const BlobKey& blob : transaction.touched_blobs) {
    const std::string key = make_blob_key(blob);
    check_evidence(history, key, generation);
    evidence_[key] = std::max(evidence_[key], generation);
  }
  state.live = (state.live & ~drops) | puts;
  state.seen |= puts;
  for (const std::string& table : transaction.discarded_tables) {
    recorder_.record_probe(history.member, "table_discarded");
    history.discarded_refs |= catalog.get_table_refs(table);
    state.seen &= state.live | ~catalog.get_table_refs(table);
  }
  catalog.sort_by_age(state.order);
  state.relinked_from = transaction.cursor.transform(
      [](const FollowCursor& cursor) { return Version{cursor.source, cursor.sequence}; });
  // A snapshot that is attached again has the same versions.
  for (const NamedRef& drop : transaction.drops) {
    if (is_hidden_table(drop.table)) state.seen.reset(catalog.intern_ref(drop));
  }
  state.has_attached_tables = transaction.attached_tables.has_value();

  history.states.push_back(std::move(state));
  recorder_.record_event("  transaction {}:{} drops={} puts={} touched_count={}", history.member,
                         transaction.sequence, catalog.describe_refs(drops),
                         catalog.describe_refs(puts), transaction.touched_blobs.size());
  return {};
}

Status BucketChecker::relocate_ref(NamespaceHistory& history, const Relocation& relocation,
                                   Generation generation) {
  const NamedRef& previous = relocation.previous;
  recorder_.record_event("  relocation of {}/{}#{} to {:.40}", previous.table, previous.part,
                         history_.catalog.intern_ref(previous),
                         make_blob_key(relocation.manifest.blob));
  if (relocation.manifest <= previous.ref.manifest) {
    return make_error(ErrorCode::corrupt, "part={} is relocated backwards", previous.part);
  }
  // Once per repacked manifest: further refs and members only adopt it.
  if (!blobs_by_manifest_.contains(relocation.manifest))
    recorder_.record_probe(history.member, "repacked_manifest_committed");
  RETURN_IF_ERROR(release_manifest(history, previous, generation));
  return name_manifest(history, relocation.get_result(), generation);
}

Status BucketChecker::name_manifest(NamespaceHistory& history, const NamedRef& named,
                                    Generation generation) {
  RETURN_IF_ERROR(index_blobs(named.ref));
  for (const std::string& key : blobs_by_manifest_[named.ref.manifest]) {
    check_evidence(history, key, generation);
    exposed_blobs_.insert(key);
  }
  history.manifests[history_.catalog.intern_ref(named)] = named.ref.manifest;
  return {};
}

Status BucketChecker::release_manifest(NamespaceHistory& history, const NamedRef& named,
                                       Generation generation) {
  const RefId id = history_.catalog.intern_ref(named);
  const auto entry = history.manifests.extract(id);
  if (entry.empty() || entry.mapped() != named.ref.manifest ||
      !is_same_ref(history_.catalog.get_ref(id), named)) {
    return make_error(ErrorCode::corrupt, "part={} is dropped or relocated but absent", named.part);
  }
  for (const std::string& key : blobs_by_manifest_[named.ref.manifest]) {
    evidence_[key] = std::max(evidence_[key], generation);
    history.release_generations[key] = generation;
    const WallTime grace_end =
        get_time() + std::chrono::floor<WallTime::duration>(*history_.grace_windows.begin() *
                                                            (1 - kMaxClockDrift));
    const WallTime previous_end = std::exchange(grace_ends_[key], grace_end);
    if (history.last_batch)
      history.last_batch->grace_ends.try_emplace(key, previous_end, grace_end);
  }
  return {};
}

}  // namespace blobpool::simulation
