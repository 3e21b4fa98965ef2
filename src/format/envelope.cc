#include "format/envelope.h"

#include <google/protobuf/message_lite.h>
#include <zstd.h>

#include <boost/endian/conversion.hpp>
#include <utility>

#include "base/errors.h"
#include "base/hashing.h"

namespace blobpool {
namespace {

constexpr std::string_view kMagic = "BLBP";
constexpr std::size_t kVersionOffset = 4;
constexpr std::size_t kTypeOffset = 5;
constexpr std::size_t kCompressionOffset = 6;
constexpr std::size_t kHeaderSize = 8;
constexpr std::size_t kChecksumSize = 8;
constexpr std::uint64_t kMaxPayloadSize = 2 * kGiB - 1;  // The limit of protobuf.
constexpr int kZstdLevel = 1;  // Payloads are mostly hashes, so higher levels gain little.

// Creating a context takes longer than coding a small object.
void append_compressed(std::string& output, std::string_view payload) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const std::size_t offset = output.size();
  output.resize(offset + ZSTD_compressBound(payload.size()));
  const std::size_t size = ZSTD_compressCCtx(context.get(), &output[offset], output.size() - offset,
                                             payload.data(), payload.size(), kZstdLevel);
  BLOBPOOL_ASSERT(ZSTD_isError(size) == 0);
  output.resize(offset + size);
}

Result<Bytes> decompress(const Bytes& frame) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size <= kMaxPayloadSize) {
    const MutableBuffer buffer(size);
    if (ZSTD_decompressDCtx(context.get(), buffer.data(), size, frame.data(), frame.size()) ==
        size) {
      return buffer.share_range(0, size);
    }
  }
  return make_error(ErrorCode::corrupt, "the zstd frame of {} bytes is invalid", frame.size());
}

}  // namespace

Bytes seal_envelope(ObjectType type, std::string_view payload, Compression compression) {
  std::string object(kMagic);
  object.reserve(kHeaderSize + payload.size() + kChecksumSize);
  object += {static_cast<char>(kFormatVersion), static_cast<char>(type),
             static_cast<char>(compression), '\0'};
  if (compression == Compression::zstd) {
    append_compressed(object, payload);
  } else {
    object += payload;
  }
  const std::uint64_t checksum = boost::endian::native_to_little(compute_checksum(object));
  object.append(reinterpret_cast<const char*>(&checksum), kChecksumSize);
  return Bytes(std::move(object));
}

Bytes seal_envelope(ObjectType type, const google::protobuf::MessageLite& message,
                    Compression compression) {
  return seal_envelope(type, message.SerializeAsString(), compression);
}

std::uint8_t get_format_version(const Bytes& object) {
  return static_cast<std::uint8_t>(object.get_view().at(kVersionOffset));
}

std::optional<ObjectType> get_object_type(std::string_view object) {
  if (object.size() < kHeaderSize + kChecksumSize || !object.starts_with(kMagic)) {
    return std::nullopt;
  }
  return static_cast<ObjectType>(object[kTypeOffset]);
}

Result<Bytes> open_envelope(ObjectType type, const Bytes& object) {
  const std::string_view view = object.get_view();
  if (get_object_type(view) != type) {
    return make_error(ErrorCode::corrupt, "the object of {} bytes has no header of type={}",
                      view.size(), std::to_underlying(type));
  }
  const std::size_t checked_size = view.size() - kChecksumSize;
  if (compute_checksum(view.substr(0, checked_size)) !=
      boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(&view[checked_size]))) {
    return make_error(ErrorCode::corrupt, "checksum mismatch in an object of {} bytes",
                      view.size());
  }
  if (const auto version = get_format_version(object); version > kFormatVersion) {
    return make_error(ErrorCode::unsupported,
                      "format_version={} is newer than format_version={} of this program; "
                      "upgrade blobpool",
                      version, kFormatVersion);
  }
  Bytes payload = object.get_slice(kHeaderSize, checked_size - kHeaderSize);
  if (static_cast<Compression>(view[kCompressionOffset]) == Compression::none) return payload;
  return decompress(payload);
}

Status open_envelope(ObjectType type, const Bytes& object, google::protobuf::MessageLite& message) {
  ASSIGN_OR_RETURN(const Bytes payload, open_envelope(type, object));
  if (message.ParseFromString(payload.get_view())) return {};
  return make_error(ErrorCode::corrupt, "the payload is not a valid {}", message.GetTypeName());
}

}  // namespace blobpool
