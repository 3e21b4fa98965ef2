#include "refs/commit/transaction_builder.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/errors.h"

namespace blobpool {
namespace {

// A lookup in a run costs as much as listing this many of its refs.
constexpr std::size_t kRefsPerLookup = 16;

auto get_table_entries(const RefOverlay& overlay, const std::string& table) {
  return std::ranges::subrange(overlay.lower_bound({table, ""}),
                               overlay.lower_bound({table + '\0', ""}));
}

}  // namespace

const Ref* TransactionBuilder::find_ref(const RefName& name) {
  const RefList& refs = access_refs(name);
  return refs.empty() ? nullptr : &get_visible_ref(refs);
}

std::vector<std::string> TransactionBuilder::list_tables(const std::string& prefix) {
  has_listed_ = true;
  std::set<std::string> names;
  const LayeredRefs::Tables& tables = refs_.get_layered_refs().get_tables();
  for (auto table = tables.lower_bound(prefix);
       table != tables.end() && table->first.starts_with(prefix); ++table) {
    const std::string& name = table->first;
    const auto is_present = [&](const NamedRef& named) { return has_part(named.get_name()); };
    const auto overlay_count = std::ranges::distance(get_table_entries(overlay_, name)) +
                               std::ranges::distance(get_table_entries(batch_overlay_, name));
    if (std::cmp_greater(table->second.part_count, overlay_count) ||
        std::ranges::any_of(list_stored_refs(name), is_present)) {
      names.insert(name);
    }
  }
  for (const RefOverlay* overlay : {&batch_overlay_, &std::as_const(overlay_)}) {
    for (auto entry = overlay->lower_bound({prefix, ""});
         entry != overlay->end() && entry->first.first.starts_with(prefix); ++entry) {
      if (has_part(entry->first)) names.insert(entry->first.first);
    }
  }
  return {names.begin(), names.end()};
}

std::vector<RefName> TransactionBuilder::list_parts(const std::string& table) {
  has_listed_ = true;
  for (const NamedRef& named : list_stored_refs(table)) access_refs(named.get_name());
  for (const RefName& name : get_table_entries(batch_overlay_, table) | std::views::keys) {
    access_refs(name);
  }
  std::vector<RefName> names;
  for (const auto& [name, refs] : get_table_entries(overlay_, table)) {
    if (!refs.empty()) names.push_back(name);
  }
  return names;
}

std::set<std::string> TransactionBuilder::list_differing_parts(const std::string& table,
                                                               const std::string& other_table) {
  has_listed_ = true;
  auto parts = std::ranges::to<std::set>(refs_.list_differing_parts(table, other_table));
  for (const std::string* name : {&table, &other_table}) {
    for (const RefOverlay* overlay : {&batch_overlay_, &std::as_const(overlay_)}) {
      parts.insert_range(get_table_entries(*overlay, *name) | std::views::keys |
                         std::views::values);
    }
    if (!refs_.has_difference(table, other_table) &&
        parts.size() * kRefsPerLookup > refs_.get_layered_refs().get_table(*name).ref_count) {
      list_stored_refs(*name);
    }
  }
  return parts;
}

bool TransactionBuilder::is_table_in_batch(const std::string& table) const {
  return !get_table_entries(batch_overlay_, table).empty();
}

std::vector<NamedRef> TransactionBuilder::list_stored_refs(const std::string& table) {
  std::vector<NamedRef> refs = refs_.list_refs(table);
  for (const NamedRef& named : refs) {
    RefList& stored = stored_refs_[named.get_name()];
    if (!std::ranges::contains(stored, named.ref)) stored.push_back(named.ref);
  }
  return refs;
}

bool TransactionBuilder::has_part(const RefName& name) const {
  const auto entry = overlay_.find(name);
  return !(entry == overlay_.end() ? get_previous_refs(name) : entry->second).empty();
}

Result<bool> TransactionBuilder::insert_ref(const RefName& name, Ref ref) {
  RefList& refs = modify_refs(name);
  const bool is_absent = refs.empty();
  const auto* existing = std::ranges::find(refs, version_.origin,
                                           [](const Ref& other) { return other.version.origin; });
  const bool is_owned = existing != refs.end();
  if (!is_owned) existing = std::ranges::find(refs, ref.content_hash, &Ref::content_hash);
  if (!is_absent && existing == refs.end()) existing = &get_visible_ref(refs);
  if (!is_absent && existing->content_hash != ref.content_hash) {
    return make_error(ErrorCode::conflict, "table={} already has part={} with content_hash={}",
                      name.first, name.second, existing->content_hash.to_hex());
  }
  assign_version(name, ref);
  if (!is_owned) refs.push_back(std::move(ref));
  return is_absent;
}

bool TransactionBuilder::has_put(const RefName& name, const ManifestId& manifest) {
  const RefList& refs = access_refs(name);
  return !refs.empty() && refs.back().version == version_ && refs.back().manifest == manifest;
}

void TransactionBuilder::overwrite_ref(const RefName& name, Ref ref, RefList kept_refs) {
  assign_version(name, ref);
  kept_refs.push_back(std::move(ref));
  modify_refs(name) = std::move(kept_refs);
}

void TransactionBuilder::assign_version(const RefName& name, Ref& ref) const {
  const bool is_copy = ref.version != Version();
  ref.is_borrowed = ref.is_borrowed || (is_copy && ref.version.origin != version_.origin);
  ref.version = version_;
  ref.modified_at = time_;
  for (const Ref& previous : get_previous_refs(name)) {
    ref.modified_at = std::max(ref.modified_at, previous.modified_at + 1ms);
  }
}

void TransactionBuilder::drop_lost_ref(const NamedRef& named) {
  RefList& refs = access_refs(named.get_name());
  refs.erase(std::ranges::remove(refs, named.ref).begin(), refs.end());
}

bool TransactionBuilder::relocate_ref(const Relocation& relocation) {
  RefList& refs = access_refs(relocation.previous.get_name());
  auto* const ref = std::ranges::find(refs, relocation.previous.ref);
  if (ref == refs.end() || relocation.manifest <= ref->manifest) return false;
  ref->manifest = relocation.manifest;
  return true;
}

void TransactionBuilder::drop_part(const RefName& name, RefList kept_refs) {
  modify_refs(name) = std::move(kept_refs);
}

void TransactionBuilder::reissue_ref(const NamedRef& named) {
  RefList& refs = access_refs(named.get_name());
  auto* const ref = std::ranges::find(refs, named.ref.version, &Ref::version);
  // A name has at most one ref of each origin.
  const auto is_other_own_ref = [&](const Ref& other) {
    return &other != ref && other.version.origin == version_.origin;
  };
  if (ref == refs.end() || std::ranges::any_of(refs, is_other_own_ref)) return;
  ref->is_borrowed = ref->is_borrowed || ref->version.origin != version_.origin;
  ref->version = version_;
  std::rotate(ref, std::next(ref), refs.end());
}

void TransactionBuilder::discard_lost_versions(const std::vector<std::string>& tables) {
  reissued_sequence_ = version_.sequence - 1;
  for (const std::string& table : tables)
    skipped_versions_.push_back({table, {version_.origin, reissued_sequence_}});
}

void TransactionBuilder::inherit_keys(std::vector<IdempotencyRecord> records) {
  inherited_keys_ = std::move(records);
  for (IdempotencyRecord& record : inherited_keys_) {
    record.sequence = version_.sequence;
    record.committed_at = time_;
    record.is_inherited = true;
  }
}

Transaction TransactionBuilder::make_transaction() const {
  if (table_change_) return *table_change_;
  Transaction transaction{.sequence = version_.sequence, .follow_rules = follow_rules_};
  transaction.skipped_versions = skipped_versions_;
  transaction.reissued_sequence = reissued_sequence_;
  transaction.inherited_keys = inherited_keys_;
  transaction.discarded_tables = discarded_tables_;
  for (const auto& [name, refs] : overlay_) {
    const std::size_t previous_count = transaction.drops.size() + transaction.puts.size();
    for (const Ref& previous : get_previous_refs(name)) {
      const auto* const ref = std::ranges::find(refs, previous.version, &Ref::version);
      if (ref == refs.end()) {
        transaction.drops.push_back({name.first, name.second, previous});
      } else if (ref->manifest != previous.manifest) {
        transaction.relocations.push_back({{name.first, name.second, previous}, ref->manifest});
      }
    }
    if (!refs.empty() && refs.back().version == version_) {
      transaction.puts.push_back({name.first, name.second, refs.back()});
    }
    if (transaction.drops.size() + transaction.puts.size() == previous_count) continue;
    for (const Ref& ref : refs) {
      if (ref.version != version_)
        transaction.retained_refs.push_back({name.first, name.second, ref});
    }
  }
  return transaction;
}

RefList TransactionBuilder::get_previous_refs(const RefName& name) const {
  const auto entry = batch_overlay_.find(name);
  if (entry != batch_overlay_.end()) return entry->second;
  const auto [stored, is_new] = stored_refs_.try_emplace(name);
  if (is_new) stored->second = refs_.get_refs(name.first, name.second);
  return stored->second;
}

RefList& TransactionBuilder::modify_refs(const RefName& name) {
  written_tables_.insert(name.first);
  return access_refs(name);
}

RefList& TransactionBuilder::access_refs(const RefName& name) {
  const auto [entry, is_new] = overlay_.try_emplace(name);
  if (is_new) entry->second = get_previous_refs(name);
  return entry->second;
}

}  // namespace blobpool
