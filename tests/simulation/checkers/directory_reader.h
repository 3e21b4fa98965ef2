#pragma once

#include <functional>
#include <set>

#include "format/head.h"

namespace blobpool::simulation {

/// What a TableDirectory stands for.
struct DirectoryContent {
  std::vector<NamedRef> refs;
  std::set<std::string> pack_keys;
};

/// Sums the directory's runs without any logic of src/refs. Fails unless they give each ref once,
/// and agree with the directory's counts and with their indexes.
Result<DirectoryContent> read_directory_content(
    const std::string& key,
    const std::function<Result<Bytes>(const std::string& key)>& find_object);

}  // namespace blobpool::simulation
