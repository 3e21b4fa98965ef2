#include "simulation/checkers/lease_checker.h"

#include <algorithm>
#include <ranges>

namespace blobpool::simulation {

void LeaseChecker::check_kept_batch(const NamespaceHistory& history, const LastBatch& batch,
                                    const ProcessHistory& judge) {
  if (!batch.missing_keys.empty()) {
    recorder_.report_violation("incomplete_batch_kept", "member={} key={}", history.member,
                               *batch.missing_keys.begin());
  }
  if (!batch.is_late) return;
  const ProcessHistory& holder = *batch.writer;
  const bool can_ask_holder =
      &judge == &holder ||
      (holder.has_peer_endpoint && holder.process->has_run_since(batch.landed_at) &&
       history_.network_fault_end <= batch.landed_at);
  recorder_.record_probe(judge.name, "late_batch_kept");
  // check_bounded_work() verifies that a holder comes to trust exact stamps.
  if (!can_ask_holder && (!history_.has_exact_stamps || history.head.has_unreliable_stamps)) return;
  recorder_.report_violation("late_write_visible",
                             "process={} has kept the batch that process={} wrote without a lease",
                             judge.name, holder.name);
}

void LeaseChecker::check_void_batch(const NamespaceHistory& history, const LastBatch& batch) {
  RefSet created = history.states.back().seen & ~history.states.at(batch.first_index - 1).seen;
  for (const RefId id : history_.catalog.list_ids(created)) {
    created[id] = history_.catalog.get_ref(id).ref.version.origin == history.id;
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
  // A fence alone stops writes, and leaves the holder's state valid.
  if (is_mount ||
      (!is_mounted && (head.state != HeadState::fenced || head.generation > previous.generation))) {
    end_lease(history, writer);
  }
  if (!is_mount && (!is_mounted || is_late(history, writer))) return;
  history.holder = &writer;
  writer.mounted_namespace = &history;
  writer.lease_end = std::chrono::ceil<WallTime::duration>(head.lease_expires_at +
                                                           (history_.store_clock_skew / 2));
  writer.service_end = writer.lease_end;
}

void LeaseChecker::end_lease(NamespaceHistory& history, const ProcessHistory& writer) {
  ProcessHistory* holder = std::exchange(history.holder, nullptr);
  if (holder == nullptr) return;
  // Rounded up, because a call can have begun earlier in this millisecond.
  holder->lease_end = std::min(holder->lease_end, loop_.get_wall_time() + 1ms);
  holder->service_end =
      std::min(holder->service_end,
               std::chrono::ceil<WallTime::duration>(holder->lease_end + writer.clock_jump));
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
