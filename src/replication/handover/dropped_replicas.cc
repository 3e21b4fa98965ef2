#include "replication/handover/dropped_replicas.h"

#include <algorithm>
#include <ranges>

#include "refs/state/ref_reader.h"

namespace blobpool {

Task<Result<std::vector<NamedRef>>> list_dropped_replicas(const NamespaceState& writer,
                                                          const NamespaceState& own,
                                                          std::vector<std::string> tables,
                                                          RequestOptions options) {
  const auto& own_vectors = own.summary.get_version_vectors();
  std::erase_if(tables, [&](const std::string& table) { return !own_vectors.contains(table); });
  if (tables.empty()) co_return std::vector<NamedRef>();
  // `own` changes during the scan.
  std::vector<NamespaceSummary::VersionVector> vectors;
  std::vector<RecordSum> sums;
  for (const std::string& table : tables) {
    vectors.push_back(own_vectors.at(table));
    sums.push_back(
        RecordSum::from_difference(writer.refs.get_table(table), own.refs.get_table(table)));
  }
  std::vector<NamedRef> dropped_refs;
  const auto scan_table = [&](std::size_t index, RecordScanner& scanner) -> Task<Status> {
    while (scanner.has_next_page()) {
      CO_ASSIGN_OR_RETURN(const auto records, co_await scanner.read_page(options));
      // A relocated or explicitly relinked ref has the same content.
      std::set<std::pair<std::string, Hash>> own_contents;
      for (const auto& [named, weight] : records) {
        if (weight < 0) own_contents.emplace(named.part, named.ref.content_hash);
      }
      for (const auto& [named, weight] : records) {
        const Version& version = named.ref.version;
        if (version.sequence <= vectors[index][version.origin] &&
            !own_contents.contains({named.part, named.ref.content_hash})) {
          dropped_refs.push_back({tables[index], named.part, named.ref});
        }
      }
    }
    co_return Status();
  };
  CO_RETURN_IF_ERROR(
      co_await visit_sums(own.refs.get_cache(), std::move(sums), options, scan_table));
  co_return dropped_refs;
}

Task<Result<std::vector<NamedRef>>> select_last_refs(const NamespaceState& holder,
                                                     const NamespaceSummary& dropping_member,
                                                     TableWriters writers,
                                                     std::vector<NamedRef> refs) {
  if (refs.empty()) co_return refs;
  const auto read_last_refs = [&](RefReader& reader) -> Result<std::vector<NamedRef>> {
    std::vector<NamedRef> last_refs = refs;
    std::erase_if(last_refs, [&](const NamedRef& named) {
      return std::ranges::any_of(reader.get_refs(named.table, named.part), [&](const Ref& other) {
        return writers.is_predecessor(named.table, named.ref.version.origin,
                                      other.version.origin) ||
               (other.content_hash == named.ref.content_hash &&
                !dropping_member.has_seen(named.table, other.version));
      });
    });
    return last_refs;
  };
  const RequestOptions options =
      make_lookup_options(holder.refs.get_cache()->get_pool().get_runtime());
  co_return co_await read_with_nodes(holder.refs, options, read_last_refs);
}

}  // namespace blobpool
