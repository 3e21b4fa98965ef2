#include "replication/proof/proof_server.h"

#include "format/proto_conversion.h"
#include "replication/peer/peer_messages.h"
#include "replication/proof/proofs.pb.h"

namespace blobpool {
namespace {

constexpr Duration kMaxWait = 5s;
// Carried blobs go to every follower. Their PUTs end with their commit on average, so a reply waits
// for those of larger ones.
constexpr std::uint64_t kMaxImmediateBlobSize = 256 * kKiB;
constexpr Duration kMaxUploadWait = 200ms;

Status check_namespace(const Namespace& own_namespace, std::uint64_t requested_id) {
  if (own_namespace.get_commit_queue() && own_namespace.get_id() == NamespaceId{requested_id})
    return {};
  return make_error(ErrorCode::not_mounted, "namespace_id={} is not mounted here",
                    NamespaceId{requested_id});
}

Task<Result<proto::ReadLogReply>> read_log(Runtime& runtime, Namespace& own_namespace,
                                           proto::ReadLogRequest request) {
  NamespaceMemory& memory = own_namespace.get_memory();
  const auto has_new_batches = [&] {
    return !own_namespace.get_commit_queue() ||
           memory.get_state().sequence > request.after_sequence() ||
           memory.get_uploaded_sequence() > request.uploaded_sequence();
  };
  const Duration wait = std::min<Duration>(std::chrono::milliseconds(request.wait_ms()), kMaxWait);
  CO_RETURN_IF_ERROR(check_namespace(own_namespace, request.namespace_id()));
  const NamespaceState& state = memory.get_state();
  const LogCursor cursor{request.after_sequence(), request.chain_checksum()};
  // The follower compares an earlier cursor with the first batch.
  if (cursor.sequence > state.sequence ||
      (cursor.sequence == state.sequence && !cursor.matches_checksum(state.chain_checksum))) {
    co_return make_error(ErrorCode::conflict, "sequence={} is of another history", cursor.sequence);
  }
  co_await memory.get_change_condition().wait_until(has_new_batches, runtime.get_time() + wait);
  const auto list_carried_blobs = [&] {
    auto blobs = memory.get_deferred_uploads().get_carried_blobs(memory.get_state().sequence);
    std::erase_if(blobs,
                  [&](const auto& blob) { return blob.sequence <= request.after_sequence(); });
    return blobs;
  };
  const auto is_reply_small = [&] {
    std::uint64_t size = 0;
    for (const CarriedBlob& blob : list_carried_blobs()) size += blob.content.size();
    return size <= kMaxImmediateBlobSize;
  };
  co_await memory.get_change_condition().wait_until(is_reply_small,
                                                    runtime.get_time() + kMaxUploadWait);
  CO_RETURN_IF_ERROR(check_namespace(own_namespace, request.namespace_id()));

  const auto batches = memory.get_recent_log().read_batches(request.after_sequence());
  if (!batches) {
    co_return make_error(ErrorCode::not_found, "sequence={} is no longer in memory",
                         request.after_sequence() + 1);
  }
  proto::ReadLogReply reply;
  for (const Bytes& batch : *batches) reply.add_batches(batch.get_view());
  for (const CarriedBlob& blob : list_carried_blobs())
    write_message(blob, *reply.add_carried_blobs());
  reply.set_uploaded_sequence(memory.get_uploaded_sequence());
  co_return reply;
}

Task<Result<proto::ProveRefsReply>> prove_refs(Runtime& runtime, Namespace& own_namespace,
                                               const Follower& follower,
                                               proto::ProveRefsRequest request) {
  CO_RETURN_IF_ERROR(check_namespace(own_namespace, request.namespace_id()));
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<CommitQueue> commit_queue,
                      own_namespace.get_live_commit_queue());
  proto::ProveRefsReply reply;
  reply.set_evidence(commit_queue->get_lease().get_head().generation);
  std::vector<NamedRef> refs;
  for (std::size_t lookup_count = 0; const auto& name : request.names()) {
    if (++lookup_count % kLookupsPerStep == 0) co_await runtime.sleep_for(0s);
    CO_RETURN_IF_ERROR(follower.get_table_availability(name.table(), TableUse::read_part));
    const Status listing_status =
        follower.get_table_availability(name.table(), TableUse::list_parts);
    CO_ASSIGN_OR_RETURN(CommittedRef found,
                        co_await commit_queue->find_committed_ref({name.table(), name.part()}));
    if (found.refs.empty()) CO_RETURN_IF_ERROR(listing_status);
    for (Ref& ref : found.refs) refs.push_back({name.table(), name.part(), std::move(ref)});
  }
  write_refs(refs, *reply.mutable_refs());

  NamespaceMemory& memory = own_namespace.get_memory();
  const Sequence sequence = memory.get_state().sequence;
  const bool is_uploaded = co_await memory.get_change_condition().wait_until(
      [&] { return memory.get_uploaded_sequence() >= sequence; }, runtime.get_time() + kMaxWait);
  CO_RETURN_IF_ERROR(commit_queue->get_lease().check_validity());
  if (!is_uploaded) {
    co_return make_error(
        ErrorCode::unproven,
        "the source's uploads are still in progress: uploaded_sequence={} is below sequence={}",
        memory.get_uploaded_sequence(), sequence);
  }
  co_return reply;
}

}  // namespace

void serve_proofs(Runtime& runtime, PeerChannel& channel, Namespace& own_namespace,
                  const Follower& follower) {
  set_peer_method<proto::ReadLogRequest>(channel, PeerMethod::read_log, [&](auto request) {
    return read_log(runtime, own_namespace, std::move(request));
  });
  set_peer_method<proto::ProveRefsRequest>(channel, PeerMethod::prove_refs, [&](auto request) {
    return prove_refs(runtime, own_namespace, follower, std::move(request));
  });
}

}  // namespace blobpool
