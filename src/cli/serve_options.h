#pragma once

#include <CLI/CLI.hpp>
#include <span>

#include "base/log.h"
#include "server/daemon.h"

namespace blobpool::cli {

/// The targets of the flags of `blobpool serve`.
struct ServeArguments {
  CLI::App* command = nullptr;
  std::string configuration_path;
  server::DaemonOptions daemon;
  std::vector<std::string> follows;
  std::string advertised_address;
  bool is_gc_disabled = false;
  std::string log_level = "info";

  [[nodiscard]] LogLevel get_log_level() const;
};

void add_serve_options(CLI::App& command, ServeArguments& arguments);

/// Merges the flags, the environment and the configuration file.
Result<server::DaemonOptions> resolve_options(ServeArguments& arguments);

/// Reads the configuration file again, as a start with `program_arguments` would, and applies it to
/// `daemon`. Logs the other keys that differ from `initial`, with which the daemon has started.
Status reload_configuration(server::Daemon& daemon, const ServeArguments& initial,
                            std::span<char*> program_arguments);

}  // namespace blobpool::cli
