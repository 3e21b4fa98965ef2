#include "simulation/checkers/lease_checker.h"

#include <algorithm>
#include <ranges>

namespace blobpool::simulation {

bool is_reachable(const PoolHistory& history, const ProcessHistory& process,
                  const ProcessHistory& judge, TimePoint time) {
  const auto has_failed = [&](const auto& link) {
    const auto entry = history.link_fault_times.find(link);
    return entry != history.link_fault_times.end() && entry->second >= time;
  };
  return &judge == &process || (process.has_peer_endpoint && process.process->has_run_since(time) &&
                                judge.process->has_run_since(time) &&
                                !has_failed(std::pair(judge.address, process.address)) &&
                                !has_failed(std::pair(process.address, judge.address)));
}

void LeaseChecker::check_prepared_batch(const NamespaceHistory& history, const Head& head,
                                        const ProcessHistory& writer, bool is_commit) {
  const bool has_peer = std::ranges::any_of(head.witnesses, [&](const WitnessRegister& witness) {
    return writer.registers->find_register(witness.id) == nullptr;
  });
  const std::optional<PreparedBatch>& prepared = history.prepared_batch;
  const bool has_prepared_batch =
      prepared &&
      std::ranges::contains(head.log, prepared->chain_checksum, &LogEntry::chain_checksum);
  if (has_prepared_batch && (prepared->is_late || !is_commit)) {
    recorder_.report_violation("prepared_batch_kept", "member={} is_late={}", history.member,
                               prepared->is_late);
  } else if (is_commit && !has_prepared_batch && !has_peer) {
    recorder_.report_violation("unprepared_commit", "member={} sequence={}", history.member,
                               head.get_sequence());
  }
}

void LeaseChecker::check_registers(const NamespaceHistory& history, const LastBatch& batch) {
  if (history.published_index < batch.first_index) return;
  for (const ProcessHistory& process : history_.processes | std::views::values) {
    for (const WitnessRegister& witness : batch.witnesses) {
      const auto* stored =
          process.registers ? process.registers->find_register(witness.id) : nullptr;
      if (stored == nullptr || stored->sequence.load() >= history.get_sequence()) continue;
      recorder_.report_violation("published_batch_unrecorded", "member={} sequence={} witness={}",
                                 history.member, history.get_sequence(), process.name);
    }
  }
}

bool LeaseChecker::can_ask_register(const WitnessRegister& witness, const ProcessHistory& judge,
                                    TimePoint time) const {
  return std::ranges::any_of(history_.processes | std::views::values, [&](const auto& process) {
    if (!process.registers || process.registers->find_register(witness.id) == nullptr) return false;
    return &process == &judge ||
           (process.address == witness.address && process.registers_served_at <= time &&
            is_reachable(history_, process, judge, time));
  });
}

void LeaseChecker::check_kept_batch(const LastBatch& batch, const ProcessHistory& judge) {
  if (!batch.is_late) return;
  const ProcessHistory& holder = *batch.writer;
  recorder_.record_probe(judge.name, "late_commit_kept");
  if (!is_reachable(history_, holder, judge, batch.landed_at) &&
      std::ranges::none_of(batch.witnesses, [&](const WitnessRegister& witness) {
        return can_ask_register(witness, judge, batch.landed_at);
      })) {
    return;
  }
  recorder_.report_violation("late_write_visible",
                             "process={} has kept the batch that process={} wrote without a lease",
                             judge.name, holder.name);
}

void LeaseChecker::check_void_batch(const NamespaceHistory& history, const LastBatch& batch) {
  RefSet created = history.states.back().seen & ~history.states.at(batch.first_index - 1).seen;
  for (const RefId id : history_.catalog.list_ids(created)) {
    // After a rollback, a batch can relink the namespace's own earlier refs.
    const Version& version = history_.catalog.get_ref(id).ref.version;
    created[id] = version.origin == history.id &&
                  version.sequence >= history.states.at(batch.first_index).sequence;
  }
  const auto has_shown_batch = [&](const NamespaceHistory& other) {
    return (other.observed.seen & created).any();
  };
  if (history.published_index >= batch.first_index ||
      std::ranges::any_of(history_.namespaces | std::views::values, has_shown_batch)) {
    recorder_.report_violation("published_batch_voided", "member={} sequence={}", history.member,
                               history.get_sequence());
  }
}

void LeaseChecker::update_leases(NamespaceHistory& history, const Head& head,
                                 ProcessHistory& writer) {
  const Head& previous = history.head;
  const bool is_mounted = head.state == HeadState::mounted;
  const bool is_mount = is_mounted && head.epoch > previous.epoch;
  // A fence publishes its writer's finding that the lease has ended, on which other processes rely.
  if (history.holder != nullptr && head.lease_expires_at < previous.lease_expires_at) {
    history.fence_clock_jump = std::max(history.fence_clock_jump, writer.clock_jump);
  }
  // A fence alone stops writes, and leaves the holder's state valid.
  if (is_mount ||
      (!is_mounted && (head.state != HeadState::fenced || head.generation > previous.generation))) {
    end_lease(history, writer);
  }
  if (!is_mount && (!is_mounted || is_late(history, writer))) return;
  history.holder = &writer;
  if (is_mount) writer.mounted_at = loop_.get_time();
  writer.mounted_namespace = &history;
  writer.lease_end = std::chrono::ceil<WallTime::duration>(head.lease_expires_at +
                                                           (history_.store_clock_skew / 2));
  writer.service_end = writer.lease_end;
}

void LeaseChecker::end_lease(NamespaceHistory& history, const ProcessHistory& writer) {
  ProcessHistory* holder = std::exchange(history.holder, nullptr);
  if (holder == nullptr) return;
  const Duration clock_jump =
      std::max(writer.clock_jump, std::exchange(history.fence_clock_jump, {}));
  // Rounded up, because a call can have begun earlier in this millisecond.
  holder->lease_end = std::min(holder->lease_end, loop_.get_wall_time() + 1ms);
  holder->service_end = std::min(
      holder->service_end, std::chrono::ceil<WallTime::duration>(holder->lease_end + clock_jump));
  history.replaced_holders.emplace_back(holder, holder->lease_end, holder->service_end,
                                        history.confirmed_index);
}

bool check_lease(Recorder& recorder, const ProcessHistory& process, const CallStart& start) {
  if (start.time >= process.service_end + process.clock_standstill) {
    recorder.report_violation("served_without_lease", "process={}", process.name);
  }
  return start.time < process.lease_end;
}

}  // namespace blobpool::simulation
