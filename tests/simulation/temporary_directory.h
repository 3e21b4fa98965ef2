#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/errors.h"

namespace blobpool::simulation {

inline std::filesystem::path create_temporary_directory() {
  std::string path = std::filesystem::temp_directory_path() / "blobpool-simulation-XXXXXX";
  BLOBPOOL_ASSERT(mkdtemp(path.data()) != nullptr);
  return path;
}

}  // namespace blobpool::simulation
