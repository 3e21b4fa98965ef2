#include "simulation/client.h"

#include <algorithm>
#include <ranges>

#include "simulation/random_choice.h"

namespace blobpool::simulation {
namespace {

constexpr const char* kLinkPath = "link";
constexpr const char* kAppendedPath = "appended";

struct OperationMaker {
  std::shared_ptr<const StagedPart> content;

  Operation operator()(const InsertStep& step) const {
    return InsertOperation{step.name.first, step.name.second, content, step.value.attributes,
                           step.is_overwrite};
  }
  Operation operator()(const DropStep& step) const {
    return DropOperation{step.name.first, step.name.second};
  }
  Operation operator()(const RenameStep& step) const {
    return RenameOperation{step.name.first, step.name.second, step.target.first,
                           step.target.second};
  }
  Operation operator()(const RelinkStep& step) const {
    return RelinkOperation{step.source, step.name.first, step.name.second};
  }
  Operation operator()(const SnapshotStep& /*step*/) const {
    report_failed_assertion("a snapshot is no operation of a commit");
  }
};

template <typename T>
Status get_status(const Result<T>& result) {
  return result.transform([](const T&) {});
}

template <typename T>
std::string describe_result(const Result<T>& result) {
  return result ? "ok" : format_as(result.error());
}

}  // namespace

Task<Result<Acknowledgement>> Client::attempt_write(Write& write) {
  std::shared_ptr<const StagedPart> content;
  for (Step& step : write.steps) {
    if (auto* insert = std::get_if<InsertStep>(&step)) {
      CO_ASSIGN_OR_RETURN(content, co_await stage_part(write.plan));
      insert->value.content_hash = content->get_content_hash();
    }
  }

  WriteChecker& checker = cluster_.get_write_checker();
  const CallStart start = cluster_.begin_call(server_);
  if (write.tracked == nullptr) write.tracked = &checker.add_write(write.steps, start);
  TrackedWrite& tracked = *write.tracked;
  cluster_.get_recorder().record_event("{} write={} begins: {} key={}", server_.get_name(),
                                       tracked.id, describe_steps(write.steps),
                                       write.idempotency_key);
  WriteChecker::begin_attempt(tracked, server_.history);
  const Result<CommitResult> result = co_await send_write(write, std::move(content));
  cluster_.get_recorder().record_event("{} write={} ends: {}", server_.get_name(), tracked.id,
                                       describe_result(result));
  cluster_.get_recorder().record_probe(
      server_.get_name(),
      fmt::format("write_{}", result ? "acknowledged" : get_error_code_name(result.error().code)));
  const RefState state = checker.end_attempt(tracked, server_.history, start, get_status(result));
  if (!result) co_return std::unexpected(result.error());
  const NamespaceHistory* own = server_.history.mounted_namespace;
  co_return Acknowledgement{own == nullptr ? NamespaceId() : own->id, result->position, state};
}

Task<Result<CommitResult>> Client::send_write(const Write& write,
                                              std::shared_ptr<const StagedPart> content) {
  if (const auto* step = std::get_if<SnapshotStep>(&write.steps.front())) {
    using enum SnapshotStep::Kind;
    if (step->kind == create) return member_.create_snapshot(step->snapshot, step->table, "");
    if (step->kind == restore) return member_.restore_snapshot(step->snapshot, "");
    return member_.delete_snapshot(step->snapshot, "");
  }
  CommitRequest request{.idempotency_key = write.idempotency_key};
  for (const Step& step : write.steps) {
    request.operations.push_back(std::visit(OperationMaker{content}, step));
  }
  return member_.commit(std::move(request));
}

Task<Status> Client::write_files(PartWriter& writer, const PartPlan& plan, PartContent& content) {
  for (const auto& [path, file] : plan.files) {
    CO_RETURN_IF_ERROR(co_await writer.begin_file(path));
    const Bytes bytes = file.generate_bytes();
    const std::size_t split = draw_integer(cluster_.get_random(), 0, bytes.size());
    CO_RETURN_IF_ERROR(co_await writer.append_bytes(bytes.get_slice(0, split)));
    CO_RETURN_IF_ERROR(co_await writer.append_bytes(bytes.get_slice(split)));
    content[path] = file;
    if (content.size() > 1 || plan.delay == 0s) continue;
    // Unlike small appends, this call is not buffered, so the upload begins before the delay.
    CO_RETURN_IF_ERROR(co_await writer.begin_file(kLinkPath));
    CO_RETURN_IF_ERROR(co_await writer.append_written_file(path));
    content[kLinkPath] = file;
    co_await server_.get_runtime().sleep_for(plan.delay);
  }
  if (plan.appended_file) {
    CO_ASSIGN_OR_RETURN(auto part,
                        co_await stage_part({.files = {{kAppendedPath, *plan.appended_file}}}));
    co_await server_.get_runtime().sleep_for(plan.delay);
    CO_RETURN_IF_ERROR(co_await writer.begin_file(kAppendedPath));
    CO_RETURN_IF_ERROR(co_await writer.append_staged_part(std::move(part)));
    content[kAppendedPath] = *plan.appended_file;
  }
  if (plan.base) {
    CO_ASSIGN_OR_RETURN(PartContent kept_files, co_await keep_files(writer, plan));
    content.merge(kept_files);
  }
  co_return Status();
}

Task<Result<std::shared_ptr<const StagedPart>>> Client::stage_part(PartPlan plan) {
  PartContent content;
  const auto write_part = [&]() -> Task<Result<std::shared_ptr<const StagedPart>>> {
    CO_ASSIGN_OR_RETURN(const std::shared_ptr<PartWriter> writer, co_await member_.begin_part());
    CO_RETURN_IF_ERROR(co_await write_files(*writer, plan, content));
    co_return co_await writer->finish();
  };
  const CallStart start = cluster_.begin_call(server_);
  Result<std::shared_ptr<const StagedPart>> part = co_await write_part();
  if (!part) {
    // keep_files() has checked the absence of its base.
    if (!plan.base || part.error().code != ErrorCode::not_found) {
      check_error(start, "upload", part.error());
    }
    co_return part;
  }
  if (cluster_.get_contents().try_emplace((*part)->get_content_hash(), content).first->second !=
      content) {
    cluster_.get_recorder().report_violation("wrong_content_hash", "process={}",
                                             server_.get_name());
  }
  co_await server_.get_runtime().sleep_for(plan.delay);
  co_return part;
}

Task<Result<PartContent>> Client::keep_files(PartWriter& writer, const PartPlan& plan) {
  const RefName& base = plan.base.value();
  const CallStart start = cluster_.begin_call(server_);
  const Status status = co_await writer.keep_files(base.first, base.second, plan.removed_paths);
  if (has_error(status, ErrorCode::not_found)) check_part(start, base, nullptr);
  CO_RETURN_IF_ERROR(status);

  const RefCatalog& catalog = cluster_.get_history().catalog;
  for (const RefId id : catalog.list_ids(catalog.get_table_refs(base.first))) {
    if (catalog.get_ref(id).part != base.second) continue;
    PartContent content = cluster_.get_contents().at(catalog.get_value(id).content_hash);
    for (const std::string& path : plan.removed_paths) content.erase(path);

    co_return content;
  }
  co_return make_error(ErrorCode::internal, "base={} was never committed", base.second);
}

Task<Result<std::vector<PartInfo>>> Client::list_parts(std::string table,
                                                       std::optional<Acknowledgement> after) {
  const CallStart start = cluster_.begin_call(server_);
  const std::size_t rule_set_count = server_.history.rule_sets.size();
  Result<std::vector<PartInfo>> parts =
      co_await member_.list_parts(table, {.min_position = after ? after->position : ""});
  if (!parts) {
    check_error(start, "list_parts", parts.error());
    co_return parts;
  }
  Observation observation{.table = table};
  // New rules may no longer cover the table.
  if (after && server_.history.rule_sets.size() == rule_set_count)
    observation.required = after->state;
  for (const PartInfo& part : *parts) {
    observation.parts[part.name] = {part.content_hash, part.attributes};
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
  const Result<std::shared_ptr<const PartReader>> reader =
      co_await member_.open_part(name.first, name.second, {});
  cluster_.get_recorder().record_event("{} opens {}/{}: {}", server_.get_name(), name.first,
                                       name.second, describe_result(reader));
  if (reader || has_error(reader, ErrorCode::not_found)) {
    check_part(start, name, reader ? &(*reader)->get_info() : nullptr);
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
      (cluster_.get_scenario().has_faulty_clocks ||
       cluster_.get_runtime().get_wall_time() - start.time > cluster_.get_scenario().gc_grace);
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
        server_.get_runtime(), parts.size(), kConcurrency, [&](std::size_t index) {
          return read_part({table, parts[index].name}, /*is_whole=*/true);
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

void Client::check_part(const CallStart& start, const RefName& name, const PartInfo* info) {
  Observation observation{name.first, name.second};
  if (info != nullptr) observation.parts[info->name] = {info->content_hash, info->attributes};
  check_observation(cluster_.get_recorder(), cluster_.get_history(), server_.history, start,
                    observation);
}

void Client::check_error(const CallStart& start, std::string_view operation, const Error& error) {
  if (error.is_transient() || cluster_.get_history().is_explained_by_damage(error, start)) return;
  // A holder whose clock stood still answers from a stale state, whose blobs may have been freed.
  if (error.code == ErrorCode::corrupt && cluster_.get_history().has_faulty_clocks &&
      cluster_.begin_call(server_).time >= server_.history.lease_end) {
    return;
  }
  cluster_.get_recorder().report_violation(fmt::format("permanent_error_in_{}", operation),
                                           "process={}: {}", server_.get_name(), error);
}

}  // namespace blobpool::simulation
