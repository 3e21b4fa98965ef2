#include "maintenance/member_client.h"

#include "format/proto_conversion.h"

namespace blobpool {

void write_message(const ManifestId& id, proto::ManifestId& message) {
  write_message(id.blob, *message.mutable_blob());
  message.set_offset(id.offset);
  message.set_length(id.length);
  message.set_blob_size(id.blob_size);
  message.set_checksum(id.checksum);
  message.set_self_contained_size(id.self_contained_size);
}

ManifestId read_message(const proto::ManifestId& message) {
  return {read_message(message.blob()), message.offset(),   message.length(),
          message.blob_size(),          message.checksum(), message.self_contained_size()};
}

void write_replacements(const ManifestReplacements& replacements,
                        google::protobuf::RepeatedPtrField<proto::ManifestReplacement>& messages) {
  for (const auto& [previous, replacement] : replacements) {
    proto::ManifestReplacement& message = *messages.Add();
    write_message(previous, *message.mutable_previous());
    if (replacement.manifest) write_message(*replacement.manifest, *message.mutable_manifest());
    message.set_evidence(replacement.evidence);
  }
}

ManifestReplacements read_replacements(
    const google::protobuf::RepeatedPtrField<proto::ManifestReplacement>& messages) {
  ManifestReplacements replacements;
  for (const proto::ManifestReplacement& message : messages) {
    ManifestReplacement& replacement = replacements[read_message(message.previous())];
    if (message.has_manifest()) replacement.manifest = read_message(message.manifest());
    replacement.evidence = message.evidence();
  }
  return replacements;
}

Task<Result<ManifestReplacements>> MemberClient::wait_for_repacking(const gc::MemberHead& member,
                                                                    Generation generation,
                                                                    bool awaits_adopted_parts) {
  proto::RelocationRequest request;
  request.set_generation(generation);
  request.set_awaits_adopted_parts(awaits_adopted_parts);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto reply, co_await call_member<proto::RelocationReply>(
                                              member, PeerMethod::list_relocations, request,
                                              3 * kRelocationPollTimeout));
    if (reply.is_finished()) co_return read_replacements(reply.replacements());
  }
}

Task<Status> MemberClient::probe_holder(gc::MemberHead member) {
  // A search for no manifest.
  CO_RETURN_IF_ERROR(co_await call_member<proto::CacheReply>(member, PeerMethod::read_cache,
                                                             proto::CacheRequest(), kProbeTimeout));
  co_return Status();
}

Task<gc::HeadSet> MemberClient::select_running_members(gc::HeadSet heads) {
  std::ignore = co_await run_in_parallel(
      runtime_, heads.size(), gc::kHeadConcurrency, [&](std::size_t index) -> Task<Status> {
        gc::MemberHead& member = heads[index];
        if (member.is_running || member.head.holder.instance_id == 0) co_return Status();
        member.is_running = (co_await probe_holder(member)).has_value();
        co_return Status();
      });
  std::erase_if(heads, std::not_fn(&gc::MemberHead::is_running));
  co_return heads;
}

Task<Result<gc::HeadSet>> MemberClient::list_running_processes(gc::HeadSet heads) {
  heads = co_await select_running_members(std::move(heads));
  gc::HeadSet standbys;
  proto::CacheRequest request;
  request.set_lists_standbys(true);
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      runtime_, heads.size(), gc::kHeadConcurrency, [&](std::size_t index) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const auto reply, co_await call_member<proto::CacheReply>(
                                                  heads[index], PeerMethod::read_cache, request));
        for (const proto::StandbyProcess& standby : reply.standbys()) {
          standbys.push_back(
              {heads[index].name, {.holder = {standby.instance_id(), standby.address()}}});
        }
        co_return Status();
      }));
  heads.append_range(standbys);
  co_return heads;
}

Task<Result<std::optional<Bytes>>> MemberClient::search_caches(
    const gc::HeadSet& heads, proto::CacheRequest request,
    std::function<bool(const Bytes&)> is_valid) {
  for (const gc::MemberHead& member : heads) {
    CO_ASSIGN_OR_RETURN(auto reply, co_await call_member<proto::CacheReply>(
                                        member, PeerMethod::read_cache, request));
    const Bytes content(std::move(*reply.mutable_content()));
    if (co_await runtime_.offload([&] { return is_valid(content); }, WorkerPool::background))
      co_return content;
  }
  co_return std::nullopt;
}

Task<Result<Bytes>> MemberClient::exchange_bytes(const gc::MemberHead& member, PeerMethod method,
                                                 Bytes request, Duration timeout) {
  const Holder& holder = member.head.holder;
  Result<Bytes> reply = co_await (
      holder.instance_id == own_instance_id_
          ? channel_.call_self(method, request)
          : channel_.call_peer(holder.address, method, request, runtime_.get_time() + timeout));
  if (reply) co_return reply;
  co_return make_error(reply.error().code, "a request to member={} at address={:?} failed: {}",
                       member.name, holder.address, reply.error().message);
}

}  // namespace blobpool
