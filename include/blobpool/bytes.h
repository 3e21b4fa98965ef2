#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "blobpool/result.h"
#include "blobpool/task.h"

namespace blobpool {

inline constexpr std::uint64_t kKiB = 1024;
inline constexpr std::uint64_t kMiB = 1024 * kKiB;
inline constexpr std::uint64_t kGiB = 1024 * kMiB;

/// An immutable, reference-counted byte range. Copies and slices share the storage, and may be
/// passed between threads.
class Bytes {
 public:
  Bytes() = default;
  explicit Bytes(std::string content);
  /// `view` must stay valid and unchanged for as long as `owner` lives.
  Bytes(std::shared_ptr<const void> owner, std::string_view view)
      : owner_(std::move(owner)), view_(view) {}

  [[nodiscard]] std::string_view get_view() const { return view_; }
  [[nodiscard]] const char* data() const { return view_.data(); }
  [[nodiscard]] std::size_t size() const { return view_.size(); }
  [[nodiscard]] bool empty() const { return view_.empty(); }
  /// As std::string_view::substr.
  [[nodiscard]] Bytes get_slice(std::size_t offset, std::size_t length = std::string::npos) const {
    return {owner_, view_.substr(offset, length)};
  }

  friend bool operator==(const Bytes& left, const Bytes& right) {
    return left.view_ == right.view_;
  }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

/// Uninitialized storage that is filled once and then shared as Bytes.
class MutableBuffer {
 public:
  MutableBuffer() = default;
  explicit MutableBuffer(std::size_t size);

  [[nodiscard]] char* data() const { return storage_.get(); }
  [[nodiscard]] std::size_t size() const { return size_; }
  /// The caller must not modify the range afterwards.
  [[nodiscard]] Bytes share_range(std::size_t offset, std::size_t length) const {
    return {storage_, std::string_view(data() + offset, length)};
  }

 private:
  std::shared_ptr<char> storage_;
  std::size_t size_ = 0;
};

/// A byte sequence that consists of several Bytes, for scatter-gather I/O without copies.
class ByteChain {
 public:
  ByteChain() = default;
  ByteChain(Bytes bytes) { append(std::move(bytes)); }  // NOLINT(google-explicit-constructor)

  void append(Bytes bytes);
  void append(const ByteChain& chain);

  /// No segment is empty.
  [[nodiscard]] std::span<const Bytes> get_segments() const { return segments_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] ByteChain get_slice(std::size_t offset, std::size_t length) const;
  /// Copies only if there are several segments.
  [[nodiscard]] Bytes flatten() const;
  /// Returns bytes that share no storage with the chain.
  [[nodiscard]] Bytes copy_bytes() const;

 private:
  std::vector<Bytes> segments_;
  std::size_t size_ = 0;
};

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;

  [[nodiscard]] std::uint64_t get_end() const { return offset + length; }
  friend bool operator==(const ByteRange&, const ByteRange&) = default;
};

/// Accumulates the bytes of a stream, and can free its memory while the stream is slow.
class ByteConsumer {
 public:
  virtual ~ByteConsumer() = default;

  virtual Task<Status> append_bytes(Bytes bytes) = 0;
  /// Frees every buffer. Returns the last bytes, which it could not yet process: append them again
  /// before any other call.
  virtual Task<Result<ByteChain>> release_memory() = 0;
};

/// A stream of bytes. At most one read may be pending.
class ByteSource {
 public:
  virtual ~ByteSource() = default;

  /// Returns the next bytes, or empty Bytes at the end. A stream that is cut short is an error.
  virtual Task<Result<Bytes>> read_next() = 0;
  /// Frees the read-ahead, because the next read is not imminent. No read may be pending.
  virtual void release_memory() {}
  /// Lets a read that has to wait for long release the memory of `consumer` meanwhile. `consumer`
  /// is null, or outlives every later read.
  virtual void set_consumer(ByteConsumer* /*consumer*/) {}
};

/// Reads `source` to its end. Fails with `too_large` above `max_size` bytes.
Task<Result<ByteChain>> read_all(ByteSource& source, std::uint64_t max_size);

}  // namespace blobpool
