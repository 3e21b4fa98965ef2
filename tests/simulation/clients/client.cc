#include "simulation/clients/client.h"

#include <algorithm>
#include <ranges>

#include "simulation/checkers/handover_checker.h"
#include "simulation/checkers/lease_checker.h"
#include "simulation/checkers/promotion_refusals.h"
#include "simulation/clients/results.h"
#include "simulation/random_choice.h"

namespace blobpool::simulation {

Task<Result<std::vector<PartInfo>>> Client::list_parts(std::string table,
                                                       std::optional<Acknowledgement> after) {
  const CallStart start = cluster_.begin_call(server_);
  const PoolHistory& history = cluster_.get_history();
  const std::uint64_t rule_change_count = history.rule_change_count;
  const auto has_path = [&] {
    const NamespaceHistory* own = history.find_namespace(server_.scenario.name);
    return after && own != nullptr &&
           history.has_follow_path(*own, history.namespaces.at(after->namespace_id), table);
  };
  if (!has_path()) after.reset();
  Result<std::vector<PartInfo>> parts =
      co_await member_.list_parts(table, {.min_position = after ? after->position : ""});
  if (!parts) {
    check_error(start, "list_parts", parts.error());
    co_return parts;
  }
  Observation observation{.table = table};
  // New rules may no longer cover the table.
  if (after && has_path() && history.rule_change_count == rule_change_count)
    observation.required = after->state;
  for (const PartInfo& part : *parts) {
    observation.parts[part.name] = get_shown_value(part);
  }
  cluster_.get_recorder().record_event("{} lists table={}: part_count={} min_position={}",
                                       server_.get_name(), table, parts->size(),
                                       after ? after->position : "");
  check_observation(cluster_.get_recorder(), cluster_.get_history(), server_.history, start,
                    observation);
  co_return parts;
}

Task<Status> Client::read_part(RefName name, bool is_whole, Duration delay) {
  const CallStart start = cluster_.begin_call(server_);
  // No change makes it shorter than this.
  const Duration grace_window = cluster_.get_scenario().gc_grace;
  const Result<std::shared_ptr<const PartReader>> reader =
      co_await member_.open_part(name.first, name.second, {});
  cluster_.get_recorder().record_event("{} opens {}/{}: {}", server_.get_name(), name.first,
                                       name.second, describe_result(reader));
  if (reader || is_name_error(reader.error())) {
    check_part(start, name, reader.transform([](const auto& part) { return part->get_info(); }));
  } else {
    check_error(start, "open_part", reader.error());
  }
  if (!reader) co_return std::unexpected(reader.error());
  if (cluster_.get_recorder().has_violation()) co_return Status();

  co_await server_.get_runtime().sleep_for(delay);
  const PoolHistory& history = cluster_.get_history();
  const RefSet initial_refs = server_.history.mounted_namespace->states.back().live;
  const Status status = co_await compare_files(**reader, is_whole);
  cluster_.get_recorder().record_event("{} reads {}/{}: {}", server_.get_name(), name.first,
                                       name.second, describe_result(status));
  // A part that was dropped stays readable for one grace window only. One that was repacked stays.
  const bool has_expired =
      has_error(status, ErrorCode::not_found) &&
      !history.has_undropped_ref(initial_refs, name, (*reader)->get_info().content_hash) &&
      (name == history.damaged_part ||
       cluster_.get_runtime().get_wall_time() - start.time + history.get_total_clock_error() >
           grace_window);
  if (!status && !has_expired) check_error(start, "read_file", status.error());
  co_return status;
}

Task<Status> Client::compare_files(const PartReader& reader, bool is_whole) {
  const PartContent& content = cluster_.get_contents().at(reader.get_info().content_hash);
  const auto is_same_file = [](const FileInfo& info, const auto& entry) {
    return info.path == entry.first && info.size == entry.second.size;
  };
  bool is_equal = std::ranges::equal(reader.list_files(), content, is_same_file);
  for (const auto& [path, file] : content) {
    if (!is_equal) break;
    ByteRange range{0, file.size};
    if (!is_whole) {
      range.offset = draw_integer(cluster_.get_random(), 0, file.size);
      range.length = draw_integer(cluster_.get_random(), 0, file.size - range.offset);
    }
    CO_ASSIGN_OR_RETURN(const std::shared_ptr<ByteSource> source, reader.read_file(path, range));
    CO_ASSIGN_OR_RETURN(const ByteChain bytes, co_await read_all(*source, file.size));
    is_equal = bytes.flatten() == file.generate_bytes().get_slice(range.offset, range.length);
  }
  if (!is_equal) {
    cluster_.get_recorder().report_violation("wrong_bytes", "process={} part={}",
                                             server_.get_name(), reader.get_info().name);
  }
  co_return Status();
}

Task<Result<std::string>> Client::read_changes(std::string position) {
  const CallStart start = cluster_.begin_call(server_);
  const Result<ChangeList> changes = co_await member_.read_changes(position, 300ms);
  if (!changes) {
    // The log may be trimmed, or the position may be from before the member rejoined.
    if (!has_error(changes, ErrorCode::not_found) &&
        !has_error(changes, ErrorCode::invalid_argument))
      check_error(start, "read_changes", changes.error());
    co_return std::unexpected(changes.error());
  }
  if (!position.empty())
    check_changes(cluster_.get_recorder(), cluster_.get_history(), position, *changes);
  co_return changes->position;
}

Task<Status> Client::read_all_parts() {
  for (const std::string& table : kTables) {
    CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> parts, co_await list_parts(table));
    constexpr std::size_t kConcurrency = 16;
    CO_RETURN_IF_ERROR(co_await run_in_parallel(
        server_.get_runtime(), parts.size(), kConcurrency, [&](std::size_t index) -> Task<Status> {
          const PartInfo& part = parts[index];
          if (!part.is_conflicted)
            co_return co_await read_part({table, part.name}, /*is_whole=*/true);
          for (const std::string& origin : part.origins) {
            CO_ASSIGN_OR_RETURN(const auto reader,
                                co_await member_.open_part(table, part.name, {.origin = origin}));
            CO_RETURN_IF_ERROR(co_await compare_files(*reader, /*is_whole=*/true));
          }
          co_return Status();
        }));
  }
  co_return Status();
}

Task<Status> Client::check_pool(bool is_deep) {
  const CallStart start = cluster_.begin_call(server_);
  CO_ASSIGN_OR_RETURN(Maintenance* const maintenance, co_await member_.get_maintenance());
  const Result<CheckReport> report = co_await maintenance->check_pool({.is_deep = is_deep});
  cluster_.get_recorder().record_event("{} runs fsck: {}", server_.get_name(),
                                       describe_result(report));
  if (!report) {
    check_error(start, "fsck", report.error());
  } else if (!report->problems.empty()) {
    const Problem& problem = report->problems.front();
    check_error(start, "fsck",
                {ErrorCode::corrupt, fmt::format("key={}: {}", problem.key, problem.message)});
  }
  co_return get_status(report);
}

Task<Status> Client::set_follow_rules(std::vector<FollowRule> rules) {
  const CallStart start = cluster_.begin_call(server_);
  ProcessHistory& process = server_.history;
  ++cluster_.get_history().rule_change_count;
  const auto request = process.requested_rules.insert(process.requested_rules.end(), rules);
  cluster_.get_recorder().record_event("{} begins to follow {}", process.name,
                                       describe_rules(rules));
  const Status status = co_await member_.set_follow_rules(rules);
  cluster_.get_recorder().record_event("{} follows {}: {}", process.name, describe_rules(rules),
                                       describe_result(status));
  if (!has_error(status, ErrorCode::outcome_unknown)) process.requested_rules.erase(request);
  if (!status) {
    check_error(start, "set_follow_rules", status.error());
  } else if (check_lease(cluster_.get_recorder(), process, start)) {
    NamespaceHistory& own = *process.mounted_namespace;
    const auto states = own.get_visible_states();
    const auto state = std::ranges::find_if(
        states.subspan(start.get_index(own)), [&](const CommittedState& candidate) {
          return are_equivalent(candidate.follow_rules.current, rules);
        });
    if (state == states.end())
      cluster_.get_recorder().report_violation("follow_rules_lost", "process={}", process.name);
    own.published_index = std::max<StateIndex>(own.published_index, state - states.begin());
  }
  co_return status;
}

Task<Status> Client::claim_table(std::string table) {
  const CallStart start = cluster_.begin_call(server_);
  const Status status = co_await member_.claim_tables({{table, TableKind::exclusive}});
  cluster_.get_recorder().record_event("{} claims {}: {}", server_.get_name(), table,
                                       status ? "ok" : format_as(status.error()));
  if (status) cluster_.get_recorder().record_probe(server_.get_name(), "exclusive_claim");
  if (!status && !has_error(status, ErrorCode::conflict))
    check_error(start, "claim", status.error());
  co_return status;
}

Task<Status> Client::promote(std::string old_writer, std::string table_pattern, bool is_failback) {
  const CallStart start = cluster_.begin_call(server_);
  Recorder& recorder = cluster_.get_recorder();
  cluster_.get_history().requested_promotions.insert(
      {old_writer, server_.scenario.name, table_pattern});
  recorder.record_event("{} begins to take {} from {}", server_.get_name(), table_pattern,
                        old_writer);
  const Result<Promotion> promotion =
      co_await member_.promote(old_writer, PromotionOptions{table_pattern, is_failback});
  recorder.record_event("{} takes {} from {}: {}", server_.get_name(), table_pattern, old_writer,
                        describe_result(promotion));
  if (has_error(promotion, ErrorCode::outcome_unknown))
    cluster_.get_history().unknown_promotion_time = cluster_.get_time();
  if (promotion) {
    recorder.record_probe(server_.get_name(), "promotion_acknowledged");
    check_promotion(recorder, cluster_.get_history(), *server_.history.mounted_namespace, start,
                    *promotion);
  } else if (!is_name_error(promotion.error())) {
    check_error(start, "promote", promotion.error());
  } else if (check_lease(recorder, server_.history, start)) {
    check_promotion_refusal(recorder, cluster_.get_history(),
                            {*server_.history.mounted_namespace, start, old_writer, table_pattern,
                             promotion.error(), is_failback});
  }
  co_return get_status(promotion);
}

void Client::check_part(const CallStart& start, const RefName& name, const Result<PartInfo>& info) {
  Observation observation{name.first, name.second};
  if (info) observation.parts[info->name] = PartValue{info->content_hash, info->attributes};
  if (has_error(info, ErrorCode::conflict)) observation.parts[name.second] = std::nullopt;
  check_observation(cluster_.get_recorder(), cluster_.get_history(), server_.history, start,
                    observation);
}

void Client::check_error(const CallStart& start, std::string_view operation, const Error& error) {
  if (error.is_transient() || cluster_.get_history().is_explained_by_damage(error, start)) return;
  // After a fault of a monotonic clock, a replaced holder answers from a stale state, whose blobs
  // may have been freed.
  const ProcessHistory& process = server_.history;
  if (error.code == ErrorCode::corrupt &&
      process.service_end + process.clock_standstill > std::max(process.lease_end, start.time) &&
      cluster_.begin_call(server_).time >= process.lease_end) {
    return;
  }
  cluster_.get_recorder().report_violation(fmt::format("permanent_error_in_{}", operation),
                                           "process={}: {}", server_.get_name(), error);
}

}  // namespace blobpool::simulation
