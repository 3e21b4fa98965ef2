// The part of BucketChecker that concerns checkpoints and node packs.

#include "simulation/checkers/bucket_checker.h"

namespace blobpool::simulation {

Result<const DirectoryContent*> BucketChecker::read_directory(NamespaceId id,
                                                              const ContentKey& key) {
  const std::string object_key = make_log_key(id, key);
  if (!directories_.contains(object_key)) {
    ASSIGN_OR_RETURN(
        DirectoryContent content,
        read_directory_content(object_key, std::bind_front(&BucketChecker::find_content, this)));
    directories_[object_key] = std::move(content);
  }
  return &directories_[object_key];
}

Status BucketChecker::expand_tables(NamespaceId id, Transaction& transaction) {
  if (!transaction.changes_whole_tables()) return {};
  const auto& link =
      transaction.attached_tables ? transaction.attached_tables : transaction.detached_tables;
  ASSIGN_OR_RETURN(const DirectoryContent* content, read_directory(id, link->key));
  (transaction.attached_tables ? transaction.puts : transaction.drops) = content->refs;
  return {};
}

Status BucketChecker::check_checkpoint(const NamespaceHistory& history,
                                       const Checkpoint& checkpoint) {
  RefSet refs;
  if (checkpoint.directory) {
    ASSIGN_OR_RETURN(const DirectoryContent* content,
                     read_directory(history.id, checkpoint.directory->key.value()));
    for (const NamedRef& named : content->refs) refs.set(history_.catalog.intern_ref(named));
  }
  const RefSet& expected = history.states.at(history.find_index(checkpoint.sequence)).live;
  if (refs == expected) return {};
  return make_error(ErrorCode::corrupt, "the checkpoint differs from the log in refs={}",
                    history_.catalog.describe_refs(refs ^ expected));
}

std::set<std::string> BucketChecker::list_pack_keys(const Head& head) {
  std::set<std::string> keys;
  for (const ContentKey& key : head.get_directory_keys()) {
    if (const auto content = read_directory(head.namespace_id, key))
      keys.insert_range((*content)->pack_keys);
  }
  return keys;
}

void BucketChecker::check_packs_exist(const NamespaceHistory& history) {
  for (const std::string& key : list_pack_keys(history.head)) {
    if (bucket_.find_body(key)) continue;
    recorder_.report_violation("dangling_log_key", "member={} key={}", history.member, key);
  }
}

}  // namespace blobpool::simulation
