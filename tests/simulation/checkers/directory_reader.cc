#include "simulation/checkers/directory_reader.h"

#include "base/errors.h"
#include "format/envelope.h"
#include "format/run_nodes.h"

namespace blobpool::simulation {
namespace {

using ObjectFinder = std::function<Result<Bytes>(const std::string& key)>;
using Records = std::map<std::tuple<std::string, Version, ManifestId>, RefRecord>;

Result<Bytes> read_range(const NodeRange& range, const ObjectFinder& find_object) {
  ASSIGN_OR_RETURN(const Bytes object, find_object(make_node_pack_key(range.pack)));
  ASSIGN_OR_RETURN(const Bytes payload, open_envelope(ObjectType::node_pack, object));
  return payload.get_slice(range.offset, range.length);
}

Status add_run(const RefRun& run, const ObjectFinder& find_object, Records& sum) {
  ASSIGN_OR_RETURN(const Bytes index_node, read_range(run.index, find_object));
  ASSIGN_OR_RETURN(const RunIndex index, decode_run_index(index_node, run));
  for (const RunIndex::Leaf& leaf : index.leaves) {
    ASSIGN_OR_RETURN(const Bytes extent,
                     read_range(run.extents.at(leaf.extent_index), find_object));
    ASSIGN_OR_RETURN(const auto records, decode_leaf(extent.get_slice(leaf.offset, leaf.length)));
    for (const auto& [named, weight] : records) {
      if (index.get_leaves_from(named.part).data() != &leaf || !leaf.may_have_part(named.part)) {
        return make_error(ErrorCode::corrupt, "the index lacks part={}", named.part);
      }
      sum.try_emplace({named.part, named.ref.version, named.ref.manifest}, named, 0)
          .first->second.weight += weight;
    }
  }
  return {};
}

Status add_table(const std::string& name, const StoredTable& table, const ObjectFinder& find_object,
                 std::vector<NamedRef>& refs) {
  Records sum;
  for (const RefRun& run : table.runs) RETURN_IF_ERROR(add_run(run, find_object, sum));
  std::erase_if(sum, [](const auto& entry) { return entry.second.weight == 0; });
  std::map<std::string, Ref> first_refs;
  std::set<std::string> divergent_parts;
  std::uint64_t byte_count = 0;
  for (const auto& [identity, record] : sum) {
    const auto& [unused, part, ref] = record.named;
    if (record.weight != 1) {
      return make_error(ErrorCode::corrupt, "part={} has weight={}", part, record.weight);
    }
    refs.push_back({name, part, ref});
    if (first_refs.emplace(part, ref).second) byte_count += ref.byte_count;
    if (first_refs[part].content_hash != ref.content_hash) divergent_parts.insert(part);
  }
  if (table.ref_count == sum.size() && table.part_count == first_refs.size() &&
      table.byte_count == byte_count && table.divergent_parts.size() == divergent_parts.size()) {
    return {};
  }
  return make_error(ErrorCode::corrupt, "table={:?} has wrong counts", name);
}

}  // namespace

Result<DirectoryContent> read_directory_content(const std::string& key,
                                                const ObjectFinder& find_object) {
  ASSIGN_OR_RETURN(const TableDirectory directory, find_object(key).and_then(decode_directory));
  DirectoryContent content;
  directory.visit_ranges(
      [&](const NodeRange& range) { content.pack_keys.insert(make_node_pack_key(range.pack)); });
  for (const auto& [name, table] : directory.tables) {
    RETURN_IF_ERROR(add_table(name, table, find_object, content.refs));
  }
  return content;
}

}  // namespace blobpool::simulation
