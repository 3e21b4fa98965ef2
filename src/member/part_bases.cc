#include "member/part_bases.h"

#include "base/errors.h"
#include "member/conflicts.h"
#include "member/idempotency.h"

namespace blobpool {

void PartBases::add_base(RefName name, std::optional<Hash> content_hash,
                         std::vector<std::string> arguments) {
  if (!bases_.empty() && !bases_.back().content_hash) bases_.pop_back();
  bases_.push_back({std::move(name), content_hash, std::move(arguments)});
}

void PartBases::add_derived_file(const std::string& path, const ManifestFile& base_file) {
  derived_chunks_[path].insert_range(base_file.chunks | std::views::transform(&Chunk::hash));
}

Status PartBases::check_unchanged(TransactionBuilder& builder, const TableWriters& writers) const {
  for (const Base& base : bases_) {
    ASSIGN_OR_RETURN(const Ref current,
                     select_ref(writers, base.name, builder.get_refs(base.name)));
    if (current.content_hash == base.content_hash) continue;
    return make_error(ErrorCode::conflict,
                      "base={} of table={} has changed since it was read: content_hash={}",
                      base.name.second, base.name.first, current.content_hash.to_hex());
  }
  return {};
}

std::uint64_t PartBases::compute_call_checksum(const Manifest& manifest) const {
  Manifest written;
  for (const ManifestFile& file : manifest.files) {
    if (computed_paths_.contains(file.path)) continue;
    const auto derived = derived_chunks_.find(file.path);
    const bool is_derived = derived != derived_chunks_.end();
    std::multiset<Hash> base_hashes = is_derived ? derived->second : std::multiset<Hash>();
    ManifestFile remainder{.path = file.path};
    for (const Chunk& chunk : file.chunks) {
      if (base_hashes.extract(chunk.hash).empty()) remainder.chunks.push_back(chunk);
    }
    if (!is_derived || !remainder.chunks.empty()) written.files.push_back(std::move(remainder));
  }
  std::uint64_t checksum = compute_checksum(compute_content_hash(written).get_view());
  for (const Base& base : bases_) {
    checksum = compute_request_checksum({base.name.first, base.name.second}, checksum);
    for (const std::string& argument : base.arguments)
      checksum = compute_checksum(argument, checksum);
  }
  return checksum;
}

}  // namespace blobpool
