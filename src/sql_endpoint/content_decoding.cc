#include "sql_endpoint/content_decoding.h"

#include <lz4frame.h>
#include <zstd.h>
#define ZLIB_CONST
#include <zlib.h>

#include <memory>
#include <span>

#include "base/errors.h"

namespace blobpool::sql_endpoint {
namespace {

// Each decoder returns the number of bytes that it has written to `output`.

std::size_t decode_zlib(std::string_view input, std::span<char> output) {
  constexpr int kDetectsGzipHeader = 32;
  z_stream stream{.next_in = reinterpret_cast<const Bytef*>(input.data()),
                  .avail_in = static_cast<uInt>(input.size()),
                  .next_out = reinterpret_cast<Bytef*>(output.data()),
                  .avail_out = static_cast<uInt>(output.size())};
  BLOBPOOL_ASSERT(inflateInit2(&stream, MAX_WBITS + kDetectsGzipHeader) == Z_OK);
  // A client can compress each block of an INSERT separately.
  while (inflate(&stream, Z_SYNC_FLUSH) == Z_STREAM_END) inflateReset(&stream);
  inflateEnd(&stream);
  return output.size() - stream.avail_out;
}

std::size_t decode_zstd(std::string_view input, std::span<char> output) {
  // 16 MiB suffice for every level up to 19.
  constexpr int kMaxWindowLog = 24;
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  ZSTD_DCtx_setParameter(context.get(), ZSTD_d_windowLogMax, kMaxWindowLog);
  ZSTD_inBuffer source{input.data(), input.size(), 0};
  ZSTD_outBuffer target{output.data(), output.size(), 0};
  while (source.pos < source.size && target.pos < target.size) {
    if (ZSTD_isError(ZSTD_decompressStream(context.get(), &target, &source)) != 0) break;
  }
  return target.pos;
}

std::size_t decode_lz4(std::string_view input, std::span<char> output) {
  LZ4F_dctx* context = nullptr;
  BLOBPOOL_ASSERT(LZ4F_isError(LZ4F_createDecompressionContext(&context, LZ4F_VERSION)) == 0);
  std::span<char> free_space = output;
  while (!input.empty() && !free_space.empty()) {
    std::size_t read_size = input.size();
    std::size_t written_size = free_space.size();
    if (LZ4F_isError(LZ4F_decompress(context, free_space.data(), &written_size, input.data(),
                                     &read_size, nullptr)) != 0)
      break;
    input.remove_prefix(read_size);
    free_space = free_space.subspan(written_size);
  }
  LZ4F_freeDecompressionContext(context);
  return output.size() - free_space.size();
}

}  // namespace

std::optional<std::string> decode_prefix(std::string_view encoding, std::string_view encoded,
                                         std::size_t max_size) {
  std::size_t (*decode)(std::string_view, std::span<char>) = nullptr;
  if (encoding == "gzip" || encoding == "deflate") decode = decode_zlib;
  if (encoding == "zstd") decode = decode_zstd;
  if (encoding == "lz4") decode = decode_lz4;
  if (decode == nullptr) return std::nullopt;
  std::string content;
  content.resize_and_overwrite(
      max_size, [&](char* data, std::size_t size) { return decode(encoded, {data, size}); });
  return content;
}

}  // namespace blobpool::sql_endpoint
