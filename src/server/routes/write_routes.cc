// Inserts, drops and transactions.

#include "member/names.h"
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

Task<Result<std::shared_ptr<const StagedPart>>> stage_part(const ApiRequest& request,
                                                           std::optional<std::string> base_part) {
  CO_ASSIGN_OR_RETURN(const auto writer, co_await request.member.begin_part());
  CO_RETURN_IF_ERROR(co_await write_tar_to_part(*request.message.body, *writer));
  if (base_part) {
    CO_RETURN_IF_ERROR(co_await writer->keep_files(request.variables.at("table"), *base_part,
                                                   request.target.find_parameters("remove")));
  }
  co_return co_await writer->finish();
}

Task<ApiResult> commit_insert(const ApiRequest& request, std::optional<std::string> base_part,
                              Precondition precondition) {
  const std::string& table = request.variables.at("table");
  const std::string& part = request.variables.at("part");
  CO_ASSIGN_OR_RETURN(const auto content, co_await stage_part(request, std::move(base_part)));
  std::vector<Operation> operations;
  // The drops come first, so that a part can replace itself.
  for (std::string& replaced_part : request.target.find_parameters("replace")) {
    operations.emplace_back(DropOperation{table, std::move(replaced_part)});
  }
  operations.emplace_back(InsertOperation{
      .table = table, .part = part, .content = content, .precondition = std::move(precondition)});
  CO_ASSIGN_OR_RETURN(const CommitResult commit,
                      co_await commit_operations(request, std::move(operations)));
  const api::PartDocument document{part, content->get_byte_count(),
                                   content->get_content_hash().to_hex()};
  co_return make_commit_response(commit, commit.has_created_part ? 201 : 200,
                                 json::value_from(document).as_object());
}

/// A mutation usually replaces its base, so its retry finds none. If the first attempt committed,
/// the part itself has every file that the base gave, and the retry is compared against that.
Task<ApiResult> retry_mutation(const ApiRequest& request, Error missing_base) {
  const std::string& part = request.variables.at("part");
  if (const std::string key = request.get_header(api::kIdempotencyKeyHeader); !key.empty()) {
    const Result<CommitResult> commit = co_await request.member.find_commit(key);
    if (commit) co_return make_commit_response(*commit, 200, {{"name", part}});
    if (!has_error(commit, ErrorCode::not_found)) co_return std::unexpected(commit.error());
  }
  const auto require_existing_part = [missing_base](const PartInfo* current) {
    return current != nullptr ? Status() : std::unexpected(missing_base);
  };
  const ApiResult response = co_await commit_insert(request, part, require_existing_part);
  co_return has_error(response, ErrorCode::not_found) ? std::unexpected(missing_base) : response;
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
  if (bases.empty()) co_return co_await commit_insert(request, std::nullopt, nullptr);
  const Result<PartInfo> base = co_await request.member.find_part(table, bases.front(), {});
  if (has_error(base, ErrorCode::not_found))
    co_return co_await retry_mutation(request, base.error());
  CO_RETURN_IF_ERROR(base);
  co_return co_await commit_insert(request, bases.front(), nullptr);
}

Task<ApiResult> drop_part(const ApiRequest& request) {
  const DropOperation drop{request.variables.at("table"), request.variables.at("part")};
  CO_ASSIGN_OR_RETURN(const CommitResult commit, co_await commit_operations(request, {drop}));
  co_return make_commit_response(commit, 204);
}

Task<ApiResult> commit_transaction(const ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto document, co_await request.read_document<json::value>());
  CO_ASSIGN_OR_RETURN(std::vector<Operation> operations, parse_operations(document));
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
