#include "member/promotion.h"

#include <ranges>

#include "format/table_definition.h"
#include "refs/state/ref_reader.h"

namespace blobpool {
namespace {

using Definitions = std::map<RefName, RefList>;

Task<Result<Definitions>> read_own_definitions(Services& services, std::string table_pattern) {
  const std::vector<std::string> tables =
      services.follower.get_table_writers().list_own_tables({.table_pattern = table_pattern});
  const auto read_definitions = [&](RefReader& reader) -> Result<Definitions> {
    RETURN_IF_ERROR(services.own_namespace.get_live_commit_queue());
    Definitions definitions;
    for (const std::string& table : tables) {
      if (!can_have_definition(table)) continue;
      const RefList refs = reader.get_refs(table, kTableDefinitionRef);
      if (!refs.empty()) definitions.emplace(RefName(table, kTableDefinitionRef), refs);
    }
    return definitions;
  };
  co_return co_await read_with_nodes(services.own_namespace.get_memory().get_state().refs,
                                     make_lookup_options(services.runtime), read_definitions);
}

Task<Status> check_definitions(Services& services, std::string old_writer, Definitions own) {
  const Result<RelinkProof> proof = co_await services.prover.prove_refs(
      old_writer, own | std::views::keys | std::ranges::to<std::vector>());
  if (!proof && proof.error().is_transient()) co_return std::unexpected(proof.error());
  const TableWriters writers = services.follower.get_table_writers();
  // Of a dropped or damaged member, this one takes over only the replicas that it has.
  for (const auto& [name, refs] : proof ? proof->refs : own) {
    const auto is_own = [&](const Ref& ref) {
      return writers.is_own_origin(name.first, ref.version.origin);
    };
    const auto is_of_old_writer = [&](const Ref& ref) {
      return writers.get_writer(name.first, ref.version.origin) == old_writer;
    };
    if (std::ranges::none_of(own.at(name), is_own) || std::ranges::none_of(refs, is_of_old_writer))
      continue;
    co_return make_error(
        ErrorCode::conflict,
        "member={0} and member={1} each have a ClickHouse table={2}; rename it on {0} first",
        services.follower.get_own_name(), old_writer, name.first);
  }
  co_return Status();
}

}  // namespace

Task<Result<Promotion>> promote_member(Services& services, std::string old_writer,
                                       std::string table_pattern) {
  CO_ASSIGN_OR_RETURN(const Definitions own,
                      co_await read_own_definitions(services, table_pattern));
  if (!own.empty()) CO_RETURN_IF_ERROR(co_await check_definitions(services, old_writer, own));
  co_return co_await services.promoter.promote(old_writer, table_pattern);
}

}  // namespace blobpool
