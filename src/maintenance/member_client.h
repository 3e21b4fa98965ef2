#pragma once

#include <map>
#include <optional>

#include "gc/round/head_set.h"
#include "maintenance/member_requests.pb.h"
#include "replication/peer/peer_messages.h"

namespace blobpool {

struct ManifestReplacement {
  /// Absent if the refs are to be dropped.
  std::optional<ManifestId> manifest;
  /// For every blob of `manifest`.
  Generation evidence = 0;
};

/// By the manifest that is replaced.
using ManifestReplacements = std::map<ManifestId, ManifestReplacement>;

void write_message(const ManifestId& id, proto::ManifestId& message);
ManifestId read_message(const proto::ManifestId& message);
void write_replacements(const ManifestReplacements& replacements,
                        google::protobuf::RepeatedPtrField<proto::ManifestReplacement>& messages);
ManifestReplacements read_replacements(
    const google::protobuf::RepeatedPtrField<proto::ManifestReplacement>& messages);

/// Sends the requests of member_requests.proto to running members.
class MemberClient {
 public:
  /// `own_instance_id` is zero unless this process is a member.
  MemberClient(Runtime& runtime, PeerChannel& channel, std::uint64_t own_instance_id)
      : runtime_(runtime), channel_(channel), own_instance_id_(own_instance_id) {}

  /// An error names the member.
  template <typename Reply, typename Request>
  Task<Result<Reply>> call_member(const gc::MemberHead& member, PeerMethod method, Request request,
                                  Duration timeout = kDefaultTimeout) {
    request.set_instance_id(member.head.holder.instance_id);
    co_return (co_await exchange_bytes(member, method, Bytes(request.SerializeAsString()), timeout))
        .and_then(parse_peer_message<Reply>);
  }

  /// Sets this process's handler, as set_peer_method() does.
  template <typename Request, typename Handle>
  void serve_method(PeerMethod method, Handle handle) {
    set_peer_method<Request>(
        channel_, method, [this, handle](Request request) -> std::invoke_result_t<Handle, Request> {
          if (request.instance_id() == own_instance_id_)
            co_return co_await handle(std::move(request));
          co_return make_error(ErrorCode::not_mounted, "this process is not instance_id={:016x}",
                               request.instance_id());
        });
  }

  /// Waits until `member` has repacked for the index of `generation`, and returns its recent
  /// relocations. See proto::RelocationRequest.
  Task<Result<ManifestReplacements>> wait_for_repacking(const gc::MemberHead& member,
                                                        Generation generation,
                                                        bool awaits_adopted_parts);

  /// Succeeds if the holder answers, which needs neither a lease nor the store.
  Task<Status> probe_holder(gc::MemberHead member);
  /// Returns the members of `heads` that have a lease, or whose holder still answers without one.
  Task<gc::HeadSet> select_running_members(gc::HeadSet heads);

  /// Returns those members, and a further entry whose holder is each of their standbys.
  Task<Result<gc::HeadSet>> list_running_processes(gc::HeadSet heads);

  /// Asks `heads` in turn, and returns the first content for which `is_valid` holds.
  /// That runs on a worker thread.
  Task<Result<std::optional<Bytes>>> search_caches(const gc::HeadSet& heads,
                                                   proto::CacheRequest request,
                                                   std::function<bool(const Bytes&)> is_valid);

  /// How long a member keeps a RelocationRequest waiting.
  static constexpr Duration kRelocationPollTimeout = 2s;

 private:
  static constexpr Duration kProbeTimeout = 5s;
  /// Allows a scan of all refs of the member.
  static constexpr Duration kDefaultTimeout = 2min;

  Task<Result<Bytes>> exchange_bytes(const gc::MemberHead& member, PeerMethod method, Bytes request,
                                     Duration timeout);

  Runtime& runtime_;
  PeerChannel& channel_;
  std::uint64_t own_instance_id_;
};

}  // namespace blobpool
