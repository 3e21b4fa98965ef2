#include "server/monitoring/health.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/await_all.h"
#include "base/units.h"
#include "server/pool_documents.h"

namespace blobpool::server {
namespace {

using enum Severity;

std::string format_age(double seconds) {
  return format_duration(
      std::max(1s, std::chrono::round<std::chrono::seconds>(from_seconds(seconds))));
}

struct ProblemWriter {
  template <typename... Arguments>
  void add_problem(Severity severity, std::string kind, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
    problems.push_back({severity == critical ? "critical" : "warning", member,
                        fmt::format(format, std::forward<Arguments>(arguments)...),
                        std::move(kind)});
  }

  std::vector<api::ProblemDocument>& problems;
  std::string member;
};

/// The address in a head can also be that of a standby, or of the original of a copied pool.
bool is_last_holder(const api::StatusDocument& status, const api::MemberDocument& member) {
  return status.member == member.name && status.state != "standby" &&
         !(member.is_dead && status.state == "live");
}

bool is_token_refused(const api::MemberHealthDocument& member) {
  return member.error && member.error->code == "unauthorized";
}

bool has_other_version(const api::MemberHealthDocument& member) {
  return member.error && member.error->code == "unsupported";
}

std::string get_condition(const api::MemberHealthDocument& member) {
  if (member.status) return member.status->state;
  if (member.is_dead) return "dead";
  if (member.stopped_seconds) return "stopped";
  return member.error && !is_token_refused(member) && !has_other_version(member) ? "unreachable"
                                                                                 : member.state;
}

void check_head(const api::MemberHealthDocument& member, ProblemWriter writer) {
  const std::string& name = member.name;
  const std::string age = format_age(member.stopped_seconds.value_or(0));
  if (member.state == "damaged") {
    writer.add_problem(critical, "head_damaged", "{} has a damaged head; run blobpool repair",
                       name);
  }
  if (member.is_dead) {
    writer.add_problem(critical, "member_dead", "{} is dead: its lease ended {} ago", name, age);
  } else if (is_token_refused(member)) {
    writer.add_problem(warning, "token_refused", "{} was not checked, because it refuses the token",
                       name);
  } else if (has_other_version(member)) {
    writer.add_problem(warning, "status_unreadable",
                       "{} was not checked, because it runs another version", name);
  } else if (member.error) {
    writer.add_problem(critical, "member_unreachable", "{} does not answer at {}: {}", name,
                       member.address, member.error->message);
  }
  if (member.retained_part_count > 0 && !member.status) {
    writer.add_problem(warning, "parts_retained", "{}, stopped {} ago, alone retains {} in {}",
                       name, age, format_size(member.retained_logical_bytes),
                       format_count(member.retained_part_count, "part"));
  }
}

void check_collector(const api::CollectorDocument& collector, ProblemWriter writer) {
  if (!collector.rounds.empty() && !collector.rounds.back().error.empty()) {
    writer.add_problem(critical, "collector_round_failed", "the collector's last round failed: {}",
                       collector.rounds.back().error);
  }
  const std::string& phase = collector.progress.phase;
  if (collector.is_paused || phase == kNoLeaderPhase || phase == kRefusedDeletesPhase ||
      phase.starts_with(kRetryPhasePrefix)) {
    writer.add_problem(warning, "collector_stopped", "the collector frees nothing: {}", phase);
  }
}

}  // namespace

std::string describe_lag_cause(const api::StatusDocument& status,
                               const api::SourceDocument& source) {
  const char* cause = source.is_peer_connected
                          ? "it has not applied the changes yet"
                          : "it has no peer connection, and cannot read the changes from the store";
  if (status.store.last_error.empty()) return cause;
  return fmt::format("{} ({})", cause, status.store.last_error);
}

std::vector<api::ProblemDocument> find_member_problems(
    const api::StatusDocument& status, const std::vector<HealthProblem>& host_problems) {
  std::vector<api::ProblemDocument> problems;
  const std::string& name = status.member;
  ProblemWriter writer{problems, name};
  if (status.store.state == "unavailable" || status.store.state == "stalled") {
    writer.add_problem(critical, "store_unavailable", "the store is {} for {}, since {} ago: {}",
                       status.store.state, name, format_age(status.store.state_age_seconds),
                       status.store.last_error);
  }
  if (status.state != "live" && status.state != "standby") {
    writer.add_problem(critical, "member_not_live", "{} is {}{}", name, status.state,
                       status.mount_error ? ": " + status.mount_error->message : "");
  } else if (status.mount_error) {
    writer.add_problem(critical, "member_error", "{} has an error: {}", name,
                       status.mount_error->message);
  }
  if (status.store.state == "throttled") {
    writer.add_problem(warning, "store_throttled", "the store fails some requests of {}: {}", name,
                       status.store.last_error);
  }
  const auto slowest =
      std::ranges::max_element(status.sources, {}, &api::SourceDocument::lag_seconds);
  if (slowest != status.sources.end() && slowest->lag_seconds > kMaxHealthyLagSeconds) {
    writer.add_problem(warning, "replica_lag", "{} is {} behind {}: {}", name,
                       format_age(slowest->lag_seconds), slowest->member,
                       describe_lag_cause(status, *slowest));
  }
  if (status.uncommitted_relink_age_seconds > kMaxHealthyLagSeconds) {
    writer.add_problem(warning, "relinks_uncommitted", "{} has not committed its relinks for {}",
                       name, format_age(status.uncommitted_relink_age_seconds));
  }
  for (const std::string& source : status.unknown_sources) {
    writer.add_problem(warning, "source_unknown",
                       "{} follows {:?}, which is not a member of the pool", name, source);
  }
  if (status.conflicted_part_count > 0) {
    writer.add_problem(warning, "name_conflicts", "{} has name conflicts: part_count={} tables={}",
                       name, status.conflicted_part_count, status.conflicted_tables);
  }
  for (const HealthProblem& problem : host_problems) {
    writer.add_problem(problem.severity, problem.kind, "on {}, {}", name, problem.message);
  }
  if (status.snapshot_error) {
    writer.add_problem(warning, "snapshot_failed", "the scheduled snapshot of {} failed: {}", name,
                       status.snapshot_error->message);
  }
  for (const std::string& snapshot : status.void_snapshots) {
    writer.add_problem(
        warning, "void_snapshot",
        "snapshot {}@{} holds changes that its tables may wrongly lack; restore or delete it", name,
        snapshot);
  }
  return problems;
}

Task<Result<api::HealthDocument>> read_pool_health(Maintenance& maintenance) {
  CO_ASSIGN_OR_RETURN(const auto members, co_await maintenance.list_members());
  CO_ASSIGN_OR_RETURN(const auto collector, co_await maintenance.get_collector_status());
  api::HealthDocument health{.collector = describe_collector(collector)};
  for (api::MemberDocument& member : describe_members(members))
    health.members.push_back({std::move(member)});
  co_return health;
}

Task<> add_member_statuses(api::HealthDocument& health, StatusFetcher fetch_status) {
  const auto add_status = [&](api::MemberHealthDocument member) -> Task<api::MemberHealthDocument> {
    const bool may_be_running = member.state == "live" || member.is_dead;
    if (!may_be_running || member.address.empty() || member.status) co_return member;
    Result<api::StatusDocument> status = co_await fetch_status(member);
    if (status && !is_last_holder(*status, member)) {
      status = make_error(ErrorCode::conflict, "the address belongs to member={} in state={}",
                          status->member, status->state);
    }
    member.error = status ? std::nullopt : std::optional(describe_error(status.error()));
    member.is_dead = member.is_dead && !status && !has_other_version(member);
    if (status) member.status = *std::move(status);
    co_return member;
  };
  health.members = co_await await_all(health.members | std::views::transform(add_status) |
                                      std::ranges::to<std::vector>());
}

void assess_health(api::HealthDocument& health,
                   const std::optional<api::StatusDocument>& own_status) {
  std::vector<api::ProblemDocument>& problems = health.problems;
  problems = own_status ? own_status->problems : std::vector<api::ProblemDocument>();
  if (health.pool_error) {
    ProblemWriter{problems}.add_problem(critical, "pool_unreadable",
                                        "the pool's state is unavailable: {}",
                                        health.pool_error->message);
  }
  for (const api::MemberHealthDocument& member : health.members) {
    check_head(member, {problems, member.name});
    const bool is_own =
        own_status && own_status->member == member.name && own_status->state != "standby";
    if (member.status && !is_own) problems.append_range(member.status->problems);
  }
  if (health.collector) check_collector(*health.collector, {problems});
  std::ranges::stable_sort(problems, {}, &api::ProblemDocument::severity);
  health.is_healthy = problems.empty();
  for (api::MemberHealthDocument& member : health.members) {
    const auto worst = std::ranges::find(problems, member.name, &api::ProblemDocument::member);
    member.severity = worst != problems.end() ? worst->severity : "healthy";
    member.condition = get_condition(member);
  }
}

json::object encode_health(const api::HealthDocument& health) {
  const auto erase_if_null = [](json::object& object, std::initializer_list<const char*> keys) {
    for (const char* key : keys) {
      if (object.at(key).is_null()) object.erase(key);
    }
  };
  json::object document = json::value_from(health).as_object();
  for (json::value& member : document.at("members").as_array())
    erase_if_null(member.as_object(), {"status", "error"});
  erase_if_null(document, {"collector", "pool_error"});
  return document;
}

}  // namespace blobpool::server
