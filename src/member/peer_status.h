#pragma once

#include <functional>

#include "blobpool/member.h"
#include "replication/peer/peer_channel.h"

namespace blobpool {

void serve_status(PeerChannel& channel, std::function<MemberStatus()> get_status);

/// See Member::fetch_peer_status().
Task<Result<MemberStatus>> fetch_peer_status(PeerChannel& channel, std::string address,
                                             TimePoint deadline);

}  // namespace blobpool
