// The calls of Client that stage and commit parts.

#include "simulation/clients/client.h"
#include "simulation/clients/results.h"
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

}  // namespace

Task<Result<Acknowledgement>> Client::attempt_write(Write& write) {
  std::shared_ptr<const StagedPart> content;
  write.plan.is_retry = write.tracked != nullptr;
  for (Step& step : write.steps) {
    if (auto* insert = std::get_if<InsertStep>(&step)) {
      CO_ASSIGN_OR_RETURN(content, co_await stage_part(write.plan));
      insert->value.content_hash = content->get_content_hash();
      if (write.plan.base) insert->base.emplace(*write.plan.base, base_hash_);
    }
  }

  WriteChecker& checker = cluster_.get_write_checker();
  const CallStart start = cluster_.begin_call(server_);
  if (write.tracked == nullptr) write.tracked = &checker.add_write(start);
  TrackedWrite& tracked = *write.tracked;
  cluster_.get_recorder().record_event("{} write={} begins: {} key={}", server_.get_name(),
                                       tracked.id, describe_steps(write.steps),
                                       write.idempotency_key);
  WriteChecker::begin_attempt(tracked, server_.history, write.steps);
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
    if (step->kind == restore) {
      return [](Task<Result<RestoreResult>> task) -> Task<Result<CommitResult>> {
        co_return co_await std::move(task);
      }(member_.restore_snapshot(step->snapshot, "", {}));
    }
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
    // keep_files() has checked that its base is absent or conflicted.
    if (!plan.base || !is_name_error(part.error())) {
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
  if (!status && is_name_error(status.error()))
    check_part(start, base, std::unexpected(status.error()));
  base_hash_ = {};
  if (plan.is_retry && has_error(status, ErrorCode::not_found)) co_return PartContent();
  CO_RETURN_IF_ERROR(status);

  if (!check_lease(cluster_.get_recorder(), server_.history, start)) {
    co_return make_error(ErrorCode::not_mounted, "the base is from a stale state");
  }

  // The API does not tell which content it has kept, so only one may be possible.
  const RefCatalog& catalog = cluster_.get_history().catalog;
  const NamespaceHistory& own = *server_.history.mounted_namespace;
  const RefState& initial = own.states.at(start.get_index(own));
  std::set<Hash> hashes;
  for (const RefId id :
       catalog.list_ids(catalog.get_table_refs(base.first) & (initial.live | ~initial.seen))) {
    if (catalog.get_ref(id).part == base.second) hashes.insert(catalog.get_value(id).content_hash);
  }
  if (hashes.size() != 1) {
    co_return make_error(ErrorCode::overloaded, "base={} has {} possible contents", base.second,
                         hashes.size());
  }
  base_hash_ = *hashes.begin();
  PartContent content = cluster_.get_contents().at(base_hash_);
  for (const std::string& path : plan.removed_paths) content.erase(path);
  co_return content;
}

}  // namespace blobpool::simulation
