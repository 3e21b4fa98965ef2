#include "maintenance/inspect.h"

#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <google/protobuf/descriptor.h>
#include <google/protobuf/message.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "format/catalog.pb.h"
#include "format/head.pb.h"
#include "format/pool.pb.h"
#include "format/stored_table.pb.h"
#include "gc/index/shard_io.h"
#include "gc/leader/shared_state.h"
#include "gc/round/manifest_reader.h"
#include "store/verified_read.h"

namespace blobpool::gc {
namespace {

namespace json = boost::json;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

json::object describe_message(const Message& message);
Result<json::object> describe_envelope(const Bytes& object);

template <typename Nested>
json::value describe_serialized(const std::string& serialized) {
  Nested message;
  if (!message.ParseFromString(serialized)) return "(invalid)";
  return describe_message(message);
}

json::value describe_bytes(std::string_view field_name, const std::string& value) {
  if (field_name == "peer_secret") return "(hidden)";
  if (field_name == "collector_state") return describe_serialized<proto::CollectorState>(value);
  if (field_name == "batches") return describe_serialized<proto::Batch>(value);
  if (field_name == "content") return {{"size", value.size()}};
  if (field_name == "inline_content") {
    if (Result<json::object> nested = describe_envelope(Bytes(value))) return *nested;
    return "(invalid)";
  }
  if (field_name.ends_with("hash") || field_name == "attributes") {
    return json::string(absl::BytesToHexString(value));
  }
  return json::string(value);
}

/// `index` is ignored unless the field is repeated.
json::value describe_field(const Message& message, const FieldDescriptor* field, int index) {
  const google::protobuf::Reflection& access = *message.GetReflection();
  const auto get = [&](auto get_single, auto get_repeated) {
    return field->is_repeated() ? (access.*get_repeated)(message, field, index)
                                : (access.*get_single)(message, field);
  };
  using Access = google::protobuf::Reflection;
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return describe_message(field->is_repeated()
                                  ? access.GetRepeatedMessage(message, field, index)
                                  : access.GetMessage(message, field));
    case FieldDescriptor::CPPTYPE_STRING:
      return describe_bytes(field->name(), get(&Access::GetString, &Access::GetRepeatedString));
    case FieldDescriptor::CPPTYPE_UINT64: {
      const std::uint64_t value = get(&Access::GetUInt64, &Access::GetRepeatedUInt64);
      if (field->type() != FieldDescriptor::TYPE_FIXED64) return value;
      return json::string(fmt::format("{:016x}", value));
    }
    case FieldDescriptor::CPPTYPE_UINT32:
      return get(&Access::GetUInt32, &Access::GetRepeatedUInt32);
    case FieldDescriptor::CPPTYPE_INT64:
      return get(&Access::GetInt64, &Access::GetRepeatedInt64);
    case FieldDescriptor::CPPTYPE_BOOL:
      return get(&Access::GetBool, &Access::GetRepeatedBool);
    case FieldDescriptor::CPPTYPE_ENUM:
      return json::string(get(&Access::GetEnum, &Access::GetRepeatedEnum)->name());
    default:
      return nullptr;
  }
}

json::object describe_message(const Message& message) {
  json::object document;
  const google::protobuf::Reflection& access = *message.GetReflection();
  for (int field_index = 0; field_index < message.GetDescriptor()->field_count(); ++field_index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(field_index);
    if (field->is_repeated()) {
      json::array& values = document[field->name()].emplace_array();
      for (int index = 0; index < access.FieldSize(message, field); ++index) {
        values.push_back(describe_field(message, field, index));
      }
    } else if (!field->has_presence() || access.HasField(message, field)) {
      document[field->name()] = describe_field(message, field, 0);
    }
  }
  return document;
}

template <typename Payload>
Result<json::object> describe_payload(ObjectType type, const Bytes& object) {
  Payload message;
  RETURN_IF_ERROR(open_envelope(type, object, message));
  return json::object{{"type", message.GetDescriptor()->name()},
                      {"content", describe_message(message)}};
}

Result<json::object> describe_envelope(const Bytes& object) {
  using enum ObjectType;
  switch (const ObjectType type = get_object_type(object.get_view()).value_or(index_block)) {
    case pool_config:
      return describe_payload<proto::PoolConfig>(type, object);
    case pool_state:
      return describe_payload<proto::PoolState>(type, object);
    case pool_catalog:
      return describe_payload<proto::Catalog>(type, object);
    case head:
      return describe_payload<proto::Head>(type, object);
    case log_segment:
      return describe_payload<proto::Segment>(type, object);
    case ref_shard:
      return describe_payload<proto::RefShard>(type, object);
    case table_directory:
      return describe_payload<proto::TableDirectory>(type, object);
    case node_pack:
      return open_envelope(type, object).transform([](const Bytes& payload) {
        return json::object{{"type", "NodePack"}, {"content", {{"size", payload.size()}}}};
      });
    case namespace_summary:
      return describe_payload<proto::NamespaceSummary>(type, object);
    case index_root:
      return describe_payload<proto::IndexRoot>(type, object);
    case delete_list:
      return describe_payload<proto::DeleteList>(type, object);
    case saved_round:
      return describe_payload<proto::SavedRound>(type, object);
    case filter_page:
      return describe_payload<proto::FilterPage>(type, object);
    default: {
      ASSIGN_OR_RETURN(const std::vector<Bytes> blocks, decode_index_blocks(object, 1));
      return json::object{{"type", "IndexShard"}, {"content", {{"block_count", blocks.size()}}}};
    }
  }
}

json::array describe_files(const Manifest& manifest) {
  json::array files;
  for (const ManifestFile& file : manifest.files) {
    json::array chunks;
    for (const Chunk& chunk : file.chunks) {
      chunks.push_back({{"hash", chunk.hash.to_hex()},
                        {"size", chunk.size},
                        {"key", make_blob_key(chunk.location.blob)},
                        {"offset", chunk.location.offset}});
    }
    files.push_back({{"path", file.path}, {"size", file.size}, {"chunks", std::move(chunks)}});
  }
  return files;
}

template <IndexRecord Record>
Task<Result<std::vector<Record>>> find_records(IndexStore& store, const IndexRun& table,
                                               BlobKey key) {
  std::vector<Record> records;
  if (table.shards.empty()) co_return records;
  CO_RETURN_IF_ERROR(co_await read_shards(
      store, std::span(table.shards).subspan(table.find_shard(key), 1), records));
  std::erase_if(records, [&](const Record& record) { return record.get_shard_key() != key; });
  co_return records;
}

/// A blob has no header, so this is what the published index knows about it.
Task<Result<json::object>> describe_blob(Pool& pool, BlobKey key) {
  const CollectorTuning tuning;
  Job job(pool, tuning);
  IndexStore store(job);
  CO_ASSIGN_OR_RETURN(
      const State state,
      (co_await pool.read_state(make_request_options(pool))).and_then(State::decode));
  CO_ASSIGN_OR_RETURN(const IndexRoot root,
                      co_await store.read_index_root(state.collector.index()));
  json::object content{{"generation", std::uint64_t{key.generation}},
                       {"index_generation", state.collector.index().generation()}};
  CO_ASSIGN_OR_RETURN(const auto blobs, co_await find_records<BlobRecord>(store, root.blobs, key));
  content["is_indexed"] = !blobs.empty();
  for (const BlobRecord& blob : blobs) {
    content["referenced_bytes"] = blob.count;
    if (blob.count == 0) content["last_seen"] = std::uint64_t{blob.last_seen};
  }
  CO_ASSIGN_OR_RETURN(const auto records,
                      co_await find_records<ManifestRecord>(store, root.manifests, key));
  json::array& manifests = content["manifests"].emplace_array();
  for (const ManifestRecord& record : records) {
    CO_ASSIGN_OR_RETURN(const Manifest manifest, co_await read_manifest(job, {}, record.get_id()));
    manifests.push_back({{"offset", record.offset},
                         {"ref_count", record.count},
                         {"files", describe_files(manifest)}});
  }
  co_return json::object{{"type", "Blob"}, {"content", std::move(content)}};
}

/// Accepts a key as a listing of the bucket shows it, or as a URL.
std::string make_relative_key(std::string_view location, std::string_view key) {
  const std::string url = fmt::format("{}/", absl::StripSuffix(location, "/"));
  const std::string prefix = url.substr(url.find('/', std::string_view("s3://").size()) + 1);
  const bool is_relative = std::ranges::count(key, '/') == 1 || key.starts_with("blobs/") ||
                           key.starts_with("logs/") || key.starts_with("index/");
  if (absl::ConsumePrefix(&key, url) || is_relative) return std::string(key);
  return std::string(absl::StripPrefix(key, prefix));
}

}  // namespace

Task<Result<std::string>> inspect_object(Pool& pool, std::string key) {
  key = make_relative_key(pool.get_location(), key);
  const std::optional<ContentKey> content_key = parse_content_key(key);
  const bool is_blob = content_key && make_blob_key(*content_key) == key;
  // The store's refusal of a malformed key would count as a failure of the store.
  constexpr std::size_t kMaxKeySize = 128;
  if (key.size() > kMaxKeySize || key.contains("//") ||
      key.find_first_not_of("0123456789abcdefghijklmnopqrstuvwxyz/-_") != std::string::npos ||
      !(content_key || key.starts_with("pool/") || key.starts_with("heads/"))) {
    co_return make_error(ErrorCode::invalid_argument,
                         "key={} is not of a pool object, such as pool/state or heads/ID", key);
  }
  const auto describe_reply = [&](const GetReply& reply) -> Task<Result<std::string>> {
    CO_ASSIGN_OR_RETURN(json::object document, is_blob ? co_await describe_blob(pool, *content_key)
                                                       : co_await pool.get_runtime().offload([&] {
                                                           return describe_envelope(reply.body);
                                                         }));
    co_return co_await pool.get_runtime().offload([&] {
      return json::serialize(json::object{{"key", key},
                                          {"size", reply.object_size},
                                          {"type", std::move(document["type"])},
                                          {"content", std::move(document["content"])}});
    });
  };
  const GetRequest request{key, is_blob ? std::optional(ByteRange{0, 1}) : std::nullopt};
  co_return co_await get_verified(pool.get_store(), request, make_request_options(pool),
                                  describe_reply);
}

}  // namespace blobpool::gc
