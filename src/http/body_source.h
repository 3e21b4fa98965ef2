#pragma once

#include "http/message.h"

namespace blobpool::http {

/// Reads a Body as one stream.
class BodySource final : public ByteSource {
 public:
  explicit BodySource(Body body) : body_(std::move(body)) {}

  Task<Result<Bytes>> read_next() override {
    if (segment_index_ < body_.bytes.get_segments().size()) {
      co_return body_.bytes.get_segments()[segment_index_++];
    }
    if (!body_.stream) co_return Bytes();
    co_return co_await body_.stream->read_next();
  }

 private:
  Body body_;
  std::size_t segment_index_ = 0;
};

}  // namespace blobpool::http
