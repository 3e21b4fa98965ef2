#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include <span>
#include <vector>

#include "format/head.h"
#include "format/head.pb.h"
#include "format/log.h"
#include "format/log.pb.h"

// Conversions that several messages share. A message is converted only after its checksum or HMAC
// has been verified, so a hash of the wrong length becomes the zero hash, which names nothing.

namespace blobpool {

void write_message(const ContentKey& key, proto::ContentKey& message);
ContentKey read_message(const proto::ContentKey& message);

void write_message(const CarriedBlob& blob, proto::CarriedBlob& message);
CarriedBlob read_message(const proto::CarriedBlob& message);

void write_message(const FollowCursor& cursor, proto::FollowCursor& message);
FollowCursor read_message(const proto::FollowCursor& message);

void write_refs(std::span<const NamedRef> refs,
                google::protobuf::RepeatedPtrField<proto::NamedRef>& messages);
std::vector<NamedRef> read_refs(
    const google::protobuf::RepeatedPtrField<proto::NamedRef>& messages);

/// Applies the write_message() overload that argument-dependent lookup finds to each value.
template <typename Value, typename Message>
void write_messages(const std::vector<Value>& values,
                    google::protobuf::RepeatedPtrField<Message>& messages) {
  for (const Value& value : values) write_message(value, *messages.Add());
}

template <typename Value, typename Message>
std::vector<Value> read_messages(const google::protobuf::RepeatedPtrField<Message>& messages,
                                 Value (*read)(const Message&)) {
  std::vector<Value> values;
  values.reserve(messages.size());
  for (const Message& message : messages) values.push_back(read(message));
  return values;
}

}  // namespace blobpool
