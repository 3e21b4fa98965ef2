// Inserts, drops and transactions.

#include "blobpool/names.h"
#include "server/routes/routes.h"
#include "server/routes/tar_ingest.h"
#include "server/routes/transaction_parser.h"

namespace blobpool::server {
namespace {

Task<Result<CommitResult>> commit_operations(const ApiRequest& request,
                                             std::vector<Operation> operations) {
  return request.member.commit({.operations = std::move(operations),
                                .idempotency_key = request.get_header(api::kIdempotencyKeyHeader)});
}

/// With `change_error`, it only confirms an earlier attempt: by its idempotency key, or without one
/// by its effects. Otherwise it fails with that error.
Task<ApiResult> commit_insert(const ApiRequest& request, PartWriter& writer,
                              Status change_error = {}) {
  const std::string key = request.get_header(api::kIdempotencyKeyHeader);
  const auto make_precondition = [&](bool is_present) -> Precondition {
    if (change_error.has_value()) return nullptr;
    return [=](const PartInfo* part) {
      return key.empty() && (part != nullptr) == is_present ? Status() : change_error;
    };
  };
  const std::string& table = request.variables.at("table");
  const std::string& part = request.variables.at("part");
  CO_ASSIGN_OR_RETURN(const auto content, co_await writer.finish());
  request.message.body->release_memory();
  CommitRequest commit_request{.idempotency_key = key};
  // The drops come first, so that a part can replace itself.
  for (std::string& replaced_part : request.target.find_parameters("replace")) {
    if (!change_error.has_value() && key.empty() && replaced_part == part) continue;
    commit_request.operations.emplace_back(
        DropOperation{table, std::move(replaced_part), make_precondition(/*is_present=*/false)});
  }
  commit_request.operations.emplace_back(
      InsertOperation{.table = table,
                      .part = part,
                      .content = content,
                      .precondition = make_precondition(/*is_present=*/true)});
  CO_ASSIGN_OR_RETURN(const CommitResult commit,
                      co_await request.member.commit(std::move(commit_request)));
  // A repeated mutation may have staged other content than the first attempt committed.
  if (!commit.has_created_part && request.target.find_parameter("base")) {
    const Result<PartInfo> current = co_await request.member.find_part(table, part, {});
    if (!current || current->content_hash != content->get_content_hash()) {
      co_return make_commit_response(commit, 200, {{"name", part}});
    }
  }
  co_return make_commit_response(commit, commit.has_created_part ? 201 : 200,
                                 {{"name", part},
                                  {"bytes", content->get_byte_count()},
                                  {"content_hash", content->get_content_hash().to_hex()}});
}

/// A mutation usually replaces its base, so its retry finds none. If the first attempt committed,
/// it has left its idempotency key. Without a key, only its effects identify it.
Task<ApiResult> commit_mutation(const ApiRequest& request, PartWriter& writer, std::string base) {
  const std::string& table = request.variables.at("table");
  const std::vector<std::string> removed_paths = request.target.find_parameters("remove");
  const Status base_status = co_await writer.keep_files(table, base, removed_paths);
  if (base_status) co_return co_await commit_insert(request, writer);
  const std::unexpected base_error(base_status.error());
  const bool is_base_absent = has_error(base_status, ErrorCode::not_found);
  if (!is_base_absent && !has_error(base_status, ErrorCode::conflict) &&
      !has_error(base_status, ErrorCode::invalid_argument)) {
    co_return base_error;
  }

  // Only a commit waits for the keys that a promotion passes on.
  if (!request.get_header(api::kIdempotencyKeyHeader).empty())
    co_return co_await commit_insert(request, writer, base_status);

  if (!is_base_absent || !std::ranges::contains(request.target.find_parameters("replace"), base)) {
    co_return base_error;
  }
  const Status part_status =
      co_await writer.keep_files(table, request.variables.at("part"), removed_paths);
  if (has_error(part_status, ErrorCode::not_found)) co_return base_error;
  CO_RETURN_IF_ERROR(part_status);
  co_return co_await commit_insert(request, writer, base_status);
}

Task<ApiResult> insert_part(const ApiRequest& request) {
  const std::string& table = request.variables.at("table");
  // The commit would refuse an invalid name only after the body is uploaded.
  CO_RETURN_IF_ERROR(check_part_name(table, request.variables.at("part")));

  const std::vector<std::string> bases = request.target.find_parameters("base");
  if (bases.size() > 1 || (bases.empty() && request.target.find_parameter("remove"))) {
    co_return make_error(ErrorCode::invalid_argument,
                         "a mutation needs exactly one base parameter, but the request has {}",
                         bases.size());
  }
  CO_ASSIGN_OR_RETURN(const auto writer, co_await request.member.begin_part(table));
  writer->set_expected_size(request.message.content_length.value_or(0));
  CO_RETURN_IF_ERROR(co_await write_tar_to_part(*request.message.body, *writer));
  if (!bases.empty()) co_return co_await commit_mutation(request, *writer, bases.front());
  co_return co_await commit_insert(request, *writer);
}

Task<ApiResult> drop_part(const ApiRequest& request) {
  const DropOperation drop{request.variables.at("table"), request.variables.at("part")};
  CO_ASSIGN_OR_RETURN(const CommitResult commit, co_await commit_operations(request, {drop}));
  co_return make_commit_response(commit, 204);
}

Task<Result<std::vector<Operation>>> read_operations(const ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(const Bytes body, co_await request.read_json_text());
  co_return api::parse_document<json::value>(body.get_view()).and_then(parse_operations);
}

Task<ApiResult> commit_transaction(const ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(std::vector<Operation> operations, co_await read_operations(request));
  // The tree is freed, and other documents must not wait for this commit.
  request.message.body->release_memory();
  CO_ASSIGN_OR_RETURN(const CommitResult commit,
                      co_await commit_operations(request, std::move(operations)));
  co_return make_commit_response(commit, 200);
}

}  // namespace

void add_write_routes(Router& router) {
  router.add_route({.method = "PUT",
                    .pattern = "/v1/tables/{table}/parts/{part}",
                    .handler = insert_part,
                    .parameter_names = {"replace", "base", "remove"},
                    .is_drained = true});
  router.add_route({.method = "DELETE",
                    .pattern = "/v1/tables/{table}/parts/{part}",
                    .handler = drop_part,
                    .is_drained = true});
  router.add_route({.method = "POST",
                    .pattern = "/v1/transactions",
                    .handler = commit_transaction,
                    .is_drained = true});
}

}  // namespace blobpool::server
