#pragma once

#include <functional>
#include <memory>
#include <string>

namespace blobpool::filesystem {

class Policy;
struct PolicyContext;

/// Gives an engine a directory in the mount's root, with rules of its own.
struct PolicyRegistration {
  std::string root_name;
  std::function<std::unique_ptr<Policy>(const PolicyContext&)> create_policy;
};

}  // namespace blobpool::filesystem
