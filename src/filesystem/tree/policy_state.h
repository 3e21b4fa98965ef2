#pragma once

#include <string>
#include <variant>

namespace blobpool::filesystem {

/// Of a file that defines a table or a database.
struct DefinitionState {
  std::string uuid;
};

/// Of an entry that a rename has published.
struct PublicationState {
  std::string origin;
};

/// What a Policy has learned about a ref root, beyond its path.
using PolicyState = std::variant<std::monostate, DefinitionState, PublicationState>;

}  // namespace blobpool::filesystem
