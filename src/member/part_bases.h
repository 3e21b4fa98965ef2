#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "format/manifest.h"
#include "refs/commit/transaction_builder.h"
#include "replication/follow/table_writers.h"

namespace blobpool {

/// The committed parts from which a staged part has taken files by name.
class PartBases {
 public:
  /// Records a read of the base `name`. `content_hash` is absent if there was no such part; the
  /// next read then replaces this one. `arguments` are the call's others, such as the removed
  /// paths.
  void add_base(RefName name, std::optional<Hash> content_hash, std::vector<std::string> arguments);
  /// Records that the staged file `path` has the chunks of `base_file`.
  void add_derived_file(const std::string& path, const ManifestFile& base_file);
  /// Records that all content of the staged file `path` was computed from a base.
  void add_computed_file(std::string path) { computed_paths_.insert(std::move(path)); }

  [[nodiscard]] bool is_empty() const { return bases_.empty(); }

  /// Fails with `not_found` or `conflict` unless every base still has the content that was read.
  Status check_unchanged(TransactionBuilder& builder, const TableWriters& writers) const;

  /// Identifies the calls that staged `manifest`, whatever content the bases had. A retry of a
  /// committed request finds other content there, or none.
  [[nodiscard]] std::uint64_t compute_call_checksum(const Manifest& manifest) const;

 private:
  struct Base {
    RefName name;
    std::optional<Hash> content_hash;
    std::vector<std::string> arguments;
  };

  std::vector<Base> bases_;
  std::map<std::string, std::multiset<Hash>> derived_chunks_;
  std::set<std::string> computed_paths_;
};

}  // namespace blobpool
