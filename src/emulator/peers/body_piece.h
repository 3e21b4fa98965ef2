#pragma once

#include "emulator/peers/peer_clients.h"
#include "emulator/peers/peer_messages.h"

namespace blobpool::emulator {

/// The coordinator's reference to one upload. Destruction frees the upload in its data process.
class BodyPiece {
 public:
  /// For an upload that the coordinator holds itself.
  explicit BodyPiece(ByteChain content)
      : extent_{.length = content.size()}, content_(std::move(content)) {}
  BodyPiece(PeerClients& clients, BodyExtent extent)
      : clients_(&clients), extent_(std::move(extent)) {}
  BodyPiece(const BodyPiece&) = delete;
  BodyPiece& operator=(const BodyPiece&) = delete;
  ~BodyPiece();

  [[nodiscard]] bool is_remote() const { return clients_ != nullptr; }
  [[nodiscard]] std::uint64_t get_size() const { return extent_.length; }
  [[nodiscard]] BodyExtent get_extent(ByteRange range) const {
    return {extent_.address, extent_.id, range.offset, range.length};
  }
  [[nodiscard]] Task<Result<ByteChain>> read_range(ByteRange range) const;

 private:
  PeerClients* clients_ = nullptr;
  BodyExtent extent_;
  ByteChain content_;
};

using BodyPieces = std::vector<std::shared_ptr<const BodyPiece>>;

/// The bodies of one forwarded request that do not pass through the coordinator.
struct RemoteBodies {
  /// If it is set, the request's body is a PayloadSummary, and this takes ownership of the upload.
  std::function<std::shared_ptr<const BodyPiece>(std::uint64_t size)> adopt_upload;
  /// False if the coordinator needs the bytes that the request reads.
  bool is_download_allowed = false;
  /// Replaces the reply's body if it has extents.
  Download download;
  /// The pieces that `download` refers to.
  BodyPieces download_pieces;
};

Task<Result<std::shared_ptr<ByteSource>>> open_extent(PeerClients& clients, BodyExtent extent);

}  // namespace blobpool::emulator
