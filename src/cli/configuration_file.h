#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "blobpool/result.h"
#include "server/daemon.h"

namespace blobpool::cli {

/// The keys of the configuration file that have no flag, because a process list shows flags.
struct ConfiguredSecrets {
  server::AccessPolicy access_policy;
  std::vector<server::GatewayKey> gateway_keys;
  std::string clickhouse_user;
  std::string clickhouse_password;
};

/// Applies each key of a TOML file to the flag of that name in `command`, unless the command line
/// or the environment has set it. An error is `invalid_argument`, and names the file and line.
Result<ConfiguredSecrets> apply_configuration_file(const std::string& path, CLI::App& command);

}  // namespace blobpool::cli
