#include "gateway/object_writer.h"

#include <absl/cleanup/cleanup.h>

#include "base/clock.h"

namespace blobpool::gateway {
namespace {

using s3::Reply;

Status check_object_part(const PartInfo* part) {
  if (s3::is_object_part(*part)) return {};
  return make_error(ErrorCode::unauthorized,
                    "part={} was not written through S3, so the keys under it are read-only here; "
                    "change it through the HTTP API or the mount",
                    part->name);
}

/// A superseded write fails with `conflict`.
Status check_write(const PartInfo* current, const s3::WriteCondition& condition,
                   const WriteOrder::Ticket& ticket) {
  std::optional<s3::ObjectInfo> info;
  if (current != nullptr) {
    RETURN_IF_ERROR(check_object_part(current));
    if (current->is_conflicted && condition.is_present()) {
      return make_error(ErrorCode::conflict, "key={} is conflicted, so it has no ETag",
                        current->name);
    }
    ASSIGN_OR_RETURN(info, s3::describe_object(*current));
  }
  RETURN_IF_ERROR(condition.evaluate_condition(info ? &*info : nullptr));
  if (ticket.try_apply()) return {};
  return make_error(ErrorCode::conflict, "a later write to the key has overtaken this one");
}

/// The member copies the part's current version, which must be the one whose ETag the copy gets.
Task<Status> append_stored_file(PartWriter& writer, const StoredFile& file) {
  const Status status = co_await writer.append_stored_version(file.table, file.part.name, file.path,
                                                              file.part.content_hash);
  if (!has_error(status, ErrorCode::precondition_failed)) co_return status;
  co_return make_error(ErrorCode::overloaded, "source={} changed during the copy", file.part.name);
}

}  // namespace

Task<Reply<s3::ContentPointer>> ObjectWriter::stage_content(ByteSource& source) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<PartWriter> writer, co_await begin_object());
  source.set_consumer(writer.get());
  const absl::Cleanup remove_consumer = [&] { source.set_consumer(nullptr); };
  while (true) {
    CO_ASSIGN_OR_RETURN(Bytes bytes, co_await source.read_next());
    if (bytes.empty()) break;
    CO_RETURN_IF_ERROR(co_await writer->append_bytes(std::move(bytes)));
  }
  CO_ASSIGN_OR_RETURN(auto part, co_await writer->finish());
  co_return std::make_shared<StagedContent>(std::move(part), epoch_);
}

Task<Reply<WallTime>> ObjectWriter::put_object(const s3::ObjectWrite& write,
                                               WriteOrder::Ticket ticket) {
  InsertOperation insert{.table = write.name.bucket, .part = write.name.key, .is_overwrite = true};
  CO_ASSIGN_OR_RETURN(insert.content, co_await join_pieces(write.pieces));
  s3::ObjectInfo info = write.info;
  // All attempts to complete one upload are the same request.
  if (write.upload_id.empty()) info.last_modified = get_system_wall_time();
  insert.attributes = s3::encode_attributes(info);
  if (insert.attributes.size() > kMaxAttributesSize) {
    co_return s3::make_service_error(
        400, "MetadataTooLarge", "the stored header fields exceed {} bytes", kMaxAttributesSize);
  }
  const auto* source = dynamic_cast<const StoredFile*>(write.pieces.front().get());
  const bool reads_key =
      source != nullptr && source->table == insert.table && source->part.name == insert.part;
  CO_RETURN_IF_ERROR(co_await commit_in_order(insert, write.condition, std::move(ticket), reads_key,
                                              write.upload_id));
  if (source == nullptr) co_return info.last_modified;
  // Only the reply to a copy has the time, which the commit has set.
  const Result<PartInfo> part = co_await member_.find_part(insert.table, insert.part, {});
  if (part && part->attributes == insert.attributes) {
    co_return std::max(info.last_modified, part->modified_at);
  }
  co_return info.last_modified;
}

Task<Reply<>> ObjectWriter::delete_object(s3::ObjectName name, s3::WriteCondition condition,
                                          WriteOrder::Ticket ticket) {
  return commit_in_order(DropOperation{std::move(name.bucket), std::move(name.key)},
                         std::move(condition), std::move(ticket));
}

Task<Result<std::shared_ptr<PartWriter>>> ObjectWriter::begin_object() {
  CO_ASSIGN_OR_RETURN(std::shared_ptr<PartWriter> writer, co_await member_.begin_part(bucket_));
  CO_RETURN_IF_ERROR(co_await writer->begin_file(std::string(kObjectPath)));
  co_return writer;
}

Task<Reply<std::shared_ptr<const StagedPart>>> ObjectWriter::join_pieces(
    const std::vector<s3::ContentPointer>& pieces) {
  for (const s3::ContentPointer& piece : pieces) {
    const auto* staged = dynamic_cast<const StagedContent*>(piece.get());
    if (staged != nullptr && staged->epoch != epoch_) {
      // A transient error would make the client repeat a request that can never succeed.
      co_return s3::make_service_error(404, "NoSuchUpload",
                                       "the member's lease lapsed during the upload");
    }
    if (staged != nullptr && pieces.size() == 1) co_return staged->part;
  }
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<PartWriter> writer, co_await begin_object());
  for (const s3::ContentPointer& piece : pieces) {
    if (const auto* staged = dynamic_cast<const StagedContent*>(piece.get())) {
      CO_RETURN_IF_ERROR(co_await writer->append_staged_part(staged->part));
    } else {
      CO_RETURN_IF_ERROR(
          co_await append_stored_file(*writer, dynamic_cast<const StoredFile&>(*piece)));
    }
  }
  CO_ASSIGN_OR_RETURN(auto part, co_await writer->finish());
  co_return part;
}

template <typename KeyOperation>
Task<Reply<>> ObjectWriter::commit_in_order(KeyOperation operation, s3::WriteCondition condition,
                                            WriteOrder::Ticket ticket, bool reads_key,
                                            std::string idempotency_key) {
  // Requests that queued while the process was paused are read in any order, so the arrival number
  // alone does not tell a timed-out request from its successor.
  if (is_client_gone_())
    co_return make_error(ErrorCode::overloaded, "the client has closed the connection");

  operation.ancestor_precondition = check_object_part;
  operation.precondition = [condition, ticket](const PartInfo* current) {
    return check_write(current, condition, ticket);
  };
  CommitRequest request{.idempotency_key = idempotency_key, .is_in_burst = true};
  request.operations.emplace_back(std::move(operation));
  ticket.begin_commit();
  const Result<CommitResult> result = co_await member_.commit(std::move(request));
  const bool has_applied = result && (idempotency_key.empty() || result->has_created_part);
  ticket.end_commit(has_applied && !condition.is_present() && !reads_key);

  if (has_error(result, ErrorCode::conflict) && !condition.is_present()) {
    if (co_await ticket.wait_until_overwritten()) co_return Reply<>();
    // A transient error would make the client repeat a request that can never succeed.
    if (!idempotency_key.empty() && co_await member_.find_commit(idempotency_key)) {
      co_return s3::make_service_error(400, "InvalidPart",
                                       "upload_id={} was already completed with other parts",
                                       idempotency_key);
    }
    if (ticket.is_superseded())
      co_return make_error(ErrorCode::overloaded, "{}", result.error().message);
  }
  CO_RETURN_IF_ERROR(result);
  co_return Reply<>();
}

}  // namespace blobpool::gateway
