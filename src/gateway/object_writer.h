#pragma once

#include "gateway/object_mapping.h"
#include "gateway/write_order.h"

namespace blobpool::gateway {

/// An upload that no key names yet.
struct StagedContent final : s3::Content {
  StagedContent(std::shared_ptr<const StagedPart> staged_part, std::uint64_t member_epoch)
      : part(std::move(staged_part)), epoch(member_epoch) {}

  std::shared_ptr<const StagedPart> part;
  /// It cannot be committed in another epoch.
  std::uint64_t epoch;
};

/// The writes of one request, as transactions of the member.
class ObjectWriter {
 public:
  /// `epoch` is the member's at the request's arrival.
  ObjectWriter(Member& member, std::string bucket, std::uint64_t epoch,
               std::function<bool()> is_client_gone)
      : member_(member),
        bucket_(std::move(bucket)),
        epoch_(epoch),
        is_client_gone_(std::move(is_client_gone)) {}

  Task<s3::Reply<s3::ContentPointer>> stage_content(ByteSource& source);
  Task<s3::Reply<WallTime>> put_object(const s3::ObjectWrite& write, WriteOrder::Ticket ticket);
  Task<s3::Reply<>> delete_object(s3::ObjectName name, s3::WriteCondition condition,
                                  WriteOrder::Ticket ticket);

 private:
  Task<Result<std::shared_ptr<PartWriter>>> begin_object();
  Task<s3::Reply<std::shared_ptr<const StagedPart>>> join_pieces(
      const std::vector<s3::ContentPointer>& pieces);
  /// `operation` is an InsertOperation or a DropOperation without a precondition. `reads_key`
  /// means that its content comes from the key that it writes.
  template <typename KeyOperation>
  Task<s3::Reply<>> commit_in_order(KeyOperation operation, s3::WriteCondition condition,
                                    WriteOrder::Ticket ticket, bool reads_key = false,
                                    std::string idempotency_key = "");

  Member& member_;
  std::string bucket_;
  std::uint64_t epoch_;
  std::function<bool()> is_client_gone_;
};

}  // namespace blobpool::gateway
