#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "api/client.h"
#include "blobpool/options.h"
#include "cli/command_line.h"

// Options that several commands share. Their targets must outlive the parse.

namespace blobpool::cli {

inline constexpr const char* kDefaultListenAddress = "127.0.0.1:7070";
inline constexpr Duration kDefaultRetryTimeout = 10s;

/// Accepts values such as 500ms, 20s, 5m and 1h30m.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& target,
                                 const std::string& description);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 std::optional<Duration>& target, const std::string& description);

/// Accepts values such as 4096, 512MiB, 1.5GiB and 10GB.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, std::uint64_t& target,
                             const std::string& description);

/// --pool, --endpoint and the other StoreOptions. Returns --pool, which is not yet required.
CLI::Option* add_store_options(CLI::App& command, StoreOptions& options);

/// --lease-ttl and --gc-grace.
void add_pool_settings_options(CLI::App& command, PoolSettings& settings);

/// --server, --ca-file, --retry-timeout and --timeout. The token is $BLOBPOOL_TOKEN.
void add_client_options(CLI::App& command, api::ClientOptions& options);

/// Returns "" if the variable is not set.
std::string get_environment_variable(const char* name);

using ClientFunction =
    std::function<Task<CommandStatus>(const CommandContext&, const api::Client&)>;

/// Adds a command that talks to one member, with the options of add_client_options().
CLI::App& add_client_command(CommandLine& command_line, CLI::App& parent, const std::string& name,
                             const std::string& description, ClientFunction function,
                             Duration retry_timeout = kDefaultRetryTimeout);

}  // namespace blobpool::cli
