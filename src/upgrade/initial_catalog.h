#pragma once

#include "upgrade/frozen_pool.h"

namespace blobpool::upgrade {

struct InitialCatalog {
  Catalog catalog;
  /// By namespace: the replicas that it has dropped whole, before the start of its retained log,
  /// and that are neither followed by it nor from it. It must forget their versions, or a later
  /// promotion would lose those parts.
  std::map<NamespaceId, std::set<std::string>> discarded_tables;
};

/// Gives an entry to each table of which a remaining member has a ref. The namespaces must have
/// passed finish_retired_logs() and save_hidden_refs().
Task<Result<InitialCatalog>> make_initial_catalog(const FrozenPool& frozen);

}  // namespace blobpool::upgrade
