#include "maintenance/repair/log_recovery.h"

#include <ranges>

#include "gc/round/blob_listing.h"
#include "maintenance/holder_record.h"
#include "refs/log/log_reader.h"
#include "refs/runs/record_scanner.h"

namespace blobpool::gc {
namespace {

constexpr int kEqualListingCount = 5;
constexpr int kMaxListingCount = 25;
constexpr Duration kListingInterval = 200ms;

/// Returns none if the segment is damaged.
std::vector<Batch> decode_batches(const Bytes& segment) {
  std::vector<Batch> batches;
  for (const Bytes& encoded : decode_segment(segment).value_or({})) {
    if (Result<Batch> batch = decode_batch(encoded)) batches.push_back(*std::move(batch));
  }
  return batches;
}

/// By last sequence. The last batch of a segment may have been uploaded for a head write that
/// failed or became void, so a batch counts only if another continues from it.
std::map<Sequence, Batch> select_committed_batches(const std::vector<Bytes>& segments) {
  std::set<std::uint64_t> continued_checksums;
  for (const Bytes& segment : segments) {
    for (const Batch& batch : decode_batches(segment))
      continued_checksums.insert(batch.previous_checksum);
  }
  std::map<Sequence, Batch> batches;
  for (const Bytes& segment : segments) {
    for (const Bytes& encoded : decode_segment(segment).value_or({})) {
      if (!continued_checksums.contains(get_chain_checksum(encoded))) continue;
      if (const Result<Batch> batch = decode_batch(encoded))
        batches.emplace(batch->get_last_sequence(), *batch);
    }
  }
  return batches;
}

class LogRecovery {
 public:
  LogRecovery(Job& job, MemberClient& members, const MemberHead& member)
      : job_(job), members_(members), member_(member) {}

  Task<Result<RecoveredLog>> recover() {
    std::multimap<ObjectType, Bytes> objects;
    if (member_.damage) {
      CO_ASSIGN_OR_RETURN(objects, co_await read_all_objects());
      CO_RETURN_IF_ERROR(co_await select_head_copy(objects));
      // The member has written a checkpoint since that copy.
      if (log_.head && !log_.is_head_saved &&
          find_newest_directory(objects).sequence > log_.head->get_sequence())
        log_.head.reset();
    } else {
      log_.head = member_.head;
    }
    if (log_.head) {
      log_.carried_blobs = log_.head->carried_blobs;
      CO_RETURN_IF_ERROR(co_await read_checkpoint(log_.head->checkpoint));
      if (log_.has_lost_range) log_.lost_checkpoint_sequence = log_.head->checkpoint.sequence;
      CO_RETURN_IF_ERROR(co_await read_log(*log_.head));
      if (member_.damage && !log_.is_head_saved)
        CO_RETURN_IF_ERROR(co_await replay_unnamed_segments(objects, log_.head->get_sequence()));
    } else {
      CO_RETURN_IF_ERROR(co_await merge_unnamed_objects(objects));
    }
    log_.may_be_incomplete = member_.damage || !log_.losses.empty();
    co_return std::move(log_);
  }

  Task<Result<bool>> has_saved_head() {
    CO_ASSIGN_OR_RETURN(const auto objects, co_await read_all_objects());
    CO_RETURN_IF_ERROR(co_await select_head_copy(objects));
    co_return log_.is_head_saved;
  }

 private:
  static std::vector<Bytes> select_objects(const std::multimap<ObjectType, Bytes>& objects,
                                           ObjectType type) {
    const auto [first, end] = objects.equal_range(type);
    return std::ranges::subrange(first, end) | std::views::values | std::ranges::to<std::vector>();
  }

  /// Sets `log_.head` and `log_.is_head_saved`. A repair's copy is not in the state `mounted`.
  Task<Status> select_head_copy(const std::multimap<ObjectType, Bytes>& objects) {
    std::optional<Head> saved;
    std::optional<Head> repaired;
    for (const Bytes& content : select_objects(objects, ObjectType::head)) {
      Head head = decode_head(content).value_or({});
      std::optional<Head>& newest = head.state == HeadState::mounted ? saved : repaired;
      if (!newest || std::pair(head.get_sequence(), head.epoch) >
                         std::pair(newest->get_sequence(), newest->epoch)) {
        newest = std::move(head);
      }
    }
    log_.head = repaired;
    if (!saved) co_return Status();
    CO_ASSIGN_OR_RETURN(const auto record, co_await read_holder_record(job_, saved->namespace_id));
    // The copy of a repair that has lost a race can have the greater sequence, but not the epoch.
    if (repaired && repaired->epoch > saved->epoch &&
        repaired->get_sequence() > saved->get_sequence()) {
      // That repair has not installed its head if the holder still runs without a later epoch.
      if (!record || record->epoch != saved->epoch) co_return Status();
      if (!co_await members_.probe_holder({member_.name, *record})) co_return Status();
    }
    log_.is_head_saved = !record || record->epoch <= saved->epoch;
    log_.head = std::move(saved);
    co_return Status();
  }

  static TableDirectory find_newest_directory(const std::multimap<ObjectType, Bytes>& objects) {
    TableDirectory newest;
    for (const Bytes& content : select_objects(objects, ObjectType::table_directory)) {
      TableDirectory directory = decode_directory(content).value_or({});
      if (directory.sequence > newest.sequence) newest = std::move(directory);
    }
    return newest;
  }

  /// Returns no bytes, which decode to nothing, for a damaged object.
  Task<Result<Bytes>> read_object(LogObject object) {
    Result<Bytes> content = co_await job_.send_request([&](RequestOptions options) {
      return read_log_object(job_.get_pool(), member_.head.namespace_id, object, options);
    });
    co_return content || !is_damage_error(content.error()) ? content : Bytes();
  }

  /// A listing can omit keys, so it returns those of all listings, once several in a row agree.
  Task<Result<std::set<std::string>>> list_all_keys() {
    const std::string prefix = fmt::format("logs/{}/", member_.head.namespace_id);
    std::set<std::string> all_keys;
    std::set<std::string> previous_keys;
    int equal_count = 0;
    for (int listing_count = 0; listing_count < kMaxListingCount; ++listing_count) {
      std::set<std::string> keys;
      CO_RETURN_IF_ERROR(co_await list_objects(job_, prefix, "", "",
                                               [&](std::vector<ListedObject> page) -> Task<Status> {
                                                 for (ListedObject& listed : page)
                                                   keys.insert(std::move(listed.key));
                                                 co_return Status();
                                               }));
      all_keys.insert_range(keys);
      equal_count = keys == previous_keys ? equal_count + 1 : 1;
      if (equal_count == kEqualListingCount) co_return all_keys;
      previous_keys = std::move(keys);
      co_await job_.get_runtime().sleep_for(kListingInterval);
    }
    co_return make_error(ErrorCode::storage_unavailable,
                         "no {} consecutive listings of prefix={} agree", kEqualListingCount,
                         prefix);
  }

  /// Those of one type are in the order of their generations.
  Task<Result<std::multimap<ObjectType, Bytes>>> read_all_objects() {
    CO_ASSIGN_OR_RETURN(const std::set<std::string> keys, co_await list_all_keys());
    std::multimap<ObjectType, Bytes> objects;
    for (const std::string& key : keys) {
      CO_ASSIGN_OR_RETURN(const Bytes content, co_await read_object({parse_content_key(key)}));
      if (const auto type = get_object_type(content.get_view())) objects.emplace(*type, content);
    }
    co_return objects;
  }

  Task<Status> read_checkpoint(const Checkpoint& checkpoint) {
    if (checkpoint.summary) {
      CO_ASSIGN_OR_RETURN(const Bytes content, co_await read_object(*checkpoint.summary));
      Result<SummaryRecords> records = decode_summary(content);
      for (const CheckpointShard& shard : checkpoint.idempotency_shards | std::views::reverse) {
        CO_ASSIGN_OR_RETURN(const Bytes keys, co_await read_object(shard.content));
        if (!records) break;
        records->idempotency_records.insert_range(
            records->idempotency_records.begin(),
            decode_summary(keys).value_or({}).idempotency_records);
      }
      if (!records) {
        log_.losses.emplace_back("the follow rules and idempotency keys");
        log_.lost_summary_sequence = checkpoint.sequence;
      }
      log_.state.summary = log_.checkpoint_summary = NamespaceSummary(records.value_or({}));
    }
    if (checkpoint.directory) {
      CO_ASSIGN_OR_RETURN(const Bytes content, co_await read_object(*checkpoint.directory));
      const Result<TableDirectory> directory = decode_directory(content);
      has_gap_ = !directory;
      co_return co_await read_tables(directory.value_or({}));
    }
    for (const CheckpointShard& shard : checkpoint.shards) {
      CO_ASSIGN_OR_RETURN(const Bytes content, co_await read_object(shard.content));
      const std::vector<NamedRef> refs = decode_ref_shard(content).value_or({});
      has_gap_ = has_gap_ || refs.empty();
      add_intact_range(refs);
    }
    close_gap("the end");
    co_return Status();
  }

  Status record_loss(Status status, std::string loss) {
    if (status || !is_damage_error(status.error())) return status;
    log_.losses.push_back(std::move(loss));
    return {};
  }

  Task<Status> read_tables(TableDirectory directory) {
    const auto cache = std::make_shared<NodeCache>(job_.get_pool());
    for (const auto& [name, table] : directory.tables) {
      CO_RETURN_IF_ERROR(co_await read_table(name, {cache, RecordSum::from_table({table})}));
    }
    close_gap("the end");
    co_return Status();
  }

  /// Reads a leaf at a time, to lose only the ranges that a damaged pack covers.
  Task<Status> read_table(std::string name, RecordScanner scanner) {
    while (scanner.has_next_page()) {
      auto records = co_await scanner.read_page(Job::kBulkOptions, 1);
      if (!records && !is_damage_error(records.error())) co_return std::unexpected(records.error());
      if (!records) scanner.skip_page();
      has_gap_ = has_gap_ || !records;
      std::vector<NamedRef> refs;
      for (RefRecord& record : std::move(records).value_or({})) {
        refs.emplace_back(std::move(record.named)).table = name;
      }
      add_intact_range(refs);
    }
    co_return Status();
  }

  void add_intact_range(const std::vector<NamedRef>& refs) {
    if (refs.empty()) return;
    close_gap(format_ref_name(member_.name, refs.front()));
    previous_name_ = format_ref_name(member_.name, refs.back());
    if (std::exchange(starts_range_, false)) {
      log_.intact_ranges.emplace_back().first = refs.front().get_name();
    }
    log_.intact_ranges.back().second = refs.back().get_name();
    for (const NamedRef& named : refs) log_.state.put_ref(named);
  }

  void close_gap(const std::string& next_name) {
    if (!std::exchange(has_gap_, false)) return;
    starts_range_ = true;
    log_.has_lost_range = true;
    log_.losses.push_back(fmt::format("the refs between {} and {}", previous_name_, next_name));
  }

  Task<Status> replay_batch(Batch batch) {
    const std::string loss =
        fmt::format("the tables that sequence={} attaches", batch.get_last_sequence());
    if (const Status loaded = co_await load_directories(job_.get_pool(), member_.head.namespace_id,
                                                        batch, Job::kBulkOptions);
        !loaded) {
      CO_RETURN_IF_ERROR(record_loss(loaded, loss));
      for (Transaction& entry : batch.transactions)
        entry.attached_tables = entry.detached_tables = {};
    }
    co_return record_loss(co_await log_.state.replay_batch(job_.get_pool(), std::move(batch)),
                          loss);
  }

  void report_lost_transactions(Sequence first_sequence, Sequence last_sequence) {
    log_.intact_sequence = std::min(log_.intact_sequence, first_sequence - 1);
    if (log_.lost_ranges.empty() || log_.lost_ranges.back().last_sequence + 1 != first_sequence)
      log_.lost_ranges.push_back({first_sequence - 1});
    log_.lost_ranges.back().last_sequence = last_sequence;
    log_.losses.push_back(fmt::format("the transactions from sequence={} to sequence={}",
                                      first_sequence, last_sequence));
  }

  Task<Status> read_log(const Head& head) {
    log_.last_sequence = log_.intact_sequence = head.get_sequence();
    for (const LogEntry& entry : head.log) {
      if (entry.last_sequence <= head.checkpoint.sequence) continue;
      CO_ASSIGN_OR_RETURN(const Bytes content, co_await read_object(entry.segment));
      const std::vector<Batch> batches = decode_batches(content);
      if (batches.empty()) report_lost_transactions(entry.first_sequence, entry.last_sequence);
      for (const Batch& batch : batches) {
        if (batch.get_last_sequence() > head.checkpoint.sequence) {
          CO_RETURN_IF_ERROR(co_await replay_batch(batch));
        }
      }
    }
    co_return Status();
  }

  /// The collector deletes a checkpoint before the log that follows it, so the segments hold the
  /// drops of whatever an older checkpoint adds.
  Task<Status> merge_unnamed_objects(const std::multimap<ObjectType, Bytes>& objects) {
    for (const Bytes& content : select_objects(objects, ObjectType::namespace_summary)) {
      log_.state.summary = NamespaceSummary(decode_summary(content).value_or({}));
    }
    for (const Bytes& content : select_objects(objects, ObjectType::ref_shard)) {
      for (const NamedRef& named : decode_ref_shard(content).value_or({}))
        log_.state.put_ref(named);
    }
    TableDirectory newest_directory = find_newest_directory(objects);
    log_.intact_sequence = newest_directory.sequence;
    CO_RETURN_IF_ERROR(co_await read_tables(std::move(newest_directory)));
    if (log_.has_lost_range) log_.lost_checkpoint_sequence = log_.intact_sequence;
    if (!objects.contains(ObjectType::namespace_summary))
      log_.lost_summary_sequence = log_.intact_sequence;
    // The summary may belong to a later checkpoint than the directory.
    SummaryRecords covered;
    for (auto& [table, version] : log_.state.summary.to_records().table_versions) {
      version.sequence = std::min(version.sequence, log_.intact_sequence);
      if (version.origin == member_.head.namespace_id)
        covered.table_versions.push_back({table, version});
    }
    log_.checkpoint_summary = NamespaceSummary(covered);
    co_return co_await replay_unnamed_segments(objects, log_.intact_sequence);
  }

  /// Replays the stored batches after `replayed_sequence`. Later ones may have been in the head.
  Task<Status> replay_unnamed_segments(const std::multimap<ObjectType, Bytes>& objects,
                                       Sequence replayed_sequence) {
    for (const auto& [sequence, batch] :
         select_committed_batches(select_objects(objects, ObjectType::log_segment))) {
      if (sequence <= replayed_sequence) continue;
      if (batch.get_previous_sequence() > replayed_sequence) {
        report_lost_transactions(replayed_sequence + 1, batch.get_previous_sequence());
      } else if (log_.intact_sequence == replayed_sequence) {
        log_.intact_sequence = sequence;
      }
      CO_RETURN_IF_ERROR(co_await replay_batch(batch));
      replayed_sequence = sequence;
    }
    log_.last_sequence = replayed_sequence;
    log_.losses.push_back(fmt::format(
        "what only the head held, such as the transactions after sequence={}", replayed_sequence));
    co_return Status();
  }

  Job& job_;
  MemberClient& members_;
  const MemberHead& member_;
  RecoveredLog log_;
  /// The progress through the checkpoint's refs.
  std::string previous_name_ = "the start";
  bool has_gap_ = false;
  bool starts_range_ = true;
};

}  // namespace

bool RecoveredLog::is_covered_by_checkpoint(const NamedRef& named) const {
  if (!checkpoint_summary.has_seen(named.table, named.ref.version)) return false;
  if (!has_lost_range) return true;
  const RefName name = named.get_name();
  const auto range =
      std::ranges::lower_bound(intact_ranges, name, {}, &std::pair<RefName, RefName>::second);
  return range != intact_ranges.end() && range->first <= name;
}

Task<Result<RecoveredLog>> recover_log(Job& job, MemberClient& members, const MemberHead& member) {
  LogRecovery recovery(job, members, member);
  co_return co_await recovery.recover();
}

Task<> wait_for_damaged_lease(Job& job) {
  job.begin_phase("waiting for the lease of a damaged head");
  co_await job.get_runtime().sleep_for(job.get_pool().get_config().lease_ttl * 3 / 2);
}

Task<Result<bool>> has_saved_head(Job& job, MemberClient& members, const MemberHead& member) {
  LogRecovery recovery(job, members, member);
  co_return co_await recovery.has_saved_head();
}

}  // namespace blobpool::gc
