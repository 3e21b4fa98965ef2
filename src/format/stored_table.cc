#include "format/stored_table.h"

#include <absl/container/flat_hash_map.h>

#include "base/errors.h"
#include "format/envelope.h"
#include "format/proto_conversion.h"
#include "format/stored_table.pb.h"

namespace blobpool {
namespace {

Result<RefRun> read_run(const proto::TableDirectory& directory,
                        const proto::TableDirectory::Run& message) {
  std::vector<NodeRange> ranges;
  for (const auto& range : message.ranges()) {
    if (std::cmp_greater_equal(range.pack_index(), directory.packs_size())) {
      return make_error(ErrorCode::corrupt, "invalid pack_index={}", range.pack_index());
    }
    const auto& pack = directory.packs(static_cast<int>(range.pack_index()));
    ranges.push_back({read_message(pack.key()), pack.size(), range.offset(), range.length()});
  }
  if (ranges.empty()) return make_error(ErrorCode::corrupt, "a run has no index");
  return RefRun{ranges.front(), {ranges.begin() + 1, ranges.end()}, message.record_count()};
}

}  // namespace

Bytes encode_directory(const TableDirectory& directory) {
  proto::TableDirectory message;
  message.set_sequence(directory.sequence);
  absl::flat_hash_map<ContentKey, int> pack_indexes;
  directory.visit_ranges([&](const NodeRange& range) {
    if (!pack_indexes.emplace(range.pack, message.packs_size()).second) return;
    auto& pack = *message.add_packs();
    write_message(range.pack, *pack.mutable_key());
    pack.set_size(range.pack_size);
  });
  for (const auto& [name, table] : directory.tables) {
    auto& table_message = *message.add_tables();
    table_message.set_name(name);
    table_message.set_ref_count(table.ref_count);
    table_message.set_part_count(table.part_count);
    table_message.set_byte_count(table.byte_count);
    for (const auto& [part, contents] : table.divergent_parts) {
      for (const auto& [origin, content_hash] : contents) {
        auto& ref = *table_message.add_divergent_refs();
        ref.set_part(part);
        ref.set_origin(std::to_underlying(origin));
        ref.set_content_hash(content_hash.get_view());
      }
    }
    for (const RefRun& run : table.runs) {
      auto& run_message = *table_message.add_runs();
      run_message.set_record_count(run.record_count);
      run.visit_ranges([&](const NodeRange& range) {
        auto& range_message = *run_message.add_ranges();
        range_message.set_pack_index(pack_indexes.at(range.pack));
        range_message.set_offset(range.offset);
        range_message.set_length(range.length);
      });
    }
  }
  return seal_envelope(ObjectType::table_directory, message, Compression::zstd);
}

Result<TableDirectory> decode_directory(const Bytes& object) {
  proto::TableDirectory message;
  RETURN_IF_ERROR(open_envelope(ObjectType::table_directory, object, message));
  TableDirectory directory{message.sequence()};
  for (const auto& table_message : message.tables()) {
    StoredTable& table =
        directory.tables[table_message.name()] = {.ref_count = table_message.ref_count(),
                                                  .part_count = table_message.part_count(),
                                                  .byte_count = table_message.byte_count()};
    for (const auto& ref : table_message.divergent_refs()) {
      table.divergent_parts[ref.part()].emplace_back(
          NamespaceId{ref.origin()}, Hash::parse_binary(ref.content_hash()).value_or(Hash()));
    }
    for (const auto& run : table_message.runs()) {
      ASSIGN_OR_RETURN(table.runs.emplace_back(), read_run(message, run));
    }
  }
  return directory;
}

}  // namespace blobpool
