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
  /// The part that defines a table of the engine. The mount never evicts such a table.
  std::string definition_name;
};

}  // namespace blobpool::filesystem
