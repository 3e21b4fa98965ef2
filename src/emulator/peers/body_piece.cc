#include "emulator/peers/body_piece.h"

namespace blobpool::emulator {

BodyPiece::~BodyPiece() {
  if (is_remote()) clients_->release_resource(extent_.address, std::string(kBodyPath) + extent_.id);
}

Task<Result<ByteChain>> BodyPiece::read_range(ByteRange range) const {
  if (!is_remote()) co_return content_.get_slice(range.offset, range.length);
  CO_ASSIGN_OR_RETURN(const auto source, co_await open_extent(*clients_, get_extent(range)));
  co_return co_await read_all(*source, range.length);
}

Task<Result<std::shared_ptr<ByteSource>>> open_extent(PeerClients& clients, BodyExtent extent) {
  const std::string target =
      fmt::format("{}{}?offset={}&length={}", kBodyPath, extent.id, extent.offset, extent.length);
  CO_ASSIGN_OR_RETURN(const http::ClientResponse response,
                      co_await clients.send_request(extent.address, {"GET", target}));
  co_return response.stream;
}

}  // namespace blobpool::emulator
