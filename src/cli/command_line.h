#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <span>
#include <string>

#include "api/documents.h"
#include "blobpool/task.h"

namespace blobpool::cli {

/// What every command can use.
struct CommandContext {
  bool is_json = false;
  /// As main() received them.
  std::span<char*> arguments;

  /// Prints one line of JSON with --json, and otherwise `text`, which ends with a newline.
  void print_result(const json::value& document, std::string_view text) const;
};

enum class FailureKind : std::uint8_t {
  operation,
  usage,     ///< The arguments are wrong; the exit status is 2.
  reported,  ///< The printed result is the failure, so --json prints nothing more.
};

struct CommandError {
  /// Implicit, so that RETURN_IF_ERROR propagates a Result into a CommandStatus.
  // NOLINTNEXTLINE(google-explicit-constructor)
  CommandError(Error error, FailureKind failure_kind = FailureKind::operation)
      : cause(std::move(error)), kind(failure_kind) {}

  Error cause;
  FailureKind kind;
};

using CommandStatus = std::expected<void, CommandError>;

std::unexpected<CommandError> make_usage_error(std::string message);
std::unexpected<CommandError> make_reported_error(ErrorCode code, std::string message);

/// Runs on the main thread's event loop, which it may block. A command keeps the targets of its
/// options in a shared_ptr that the function captures.
using CommandFunction = std::function<Task<CommandStatus>(const CommandContext&)>;

/// Parses the arguments, runs one command, and maps its result to output and an exit status.
class CommandLine {
 public:
  CommandLine();

  [[nodiscard]] CLI::App& get_root() { return root_; }

  /// Both return the command, to which the caller adds its options. --json is already there.
  CLI::App& add_command(const std::string& name, const std::string& description,
                        CommandFunction function);
  CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                        CommandFunction function);
  /// Adds a command that only holds subcommands, such as `member` in `member ls`.
  CLI::App& add_group(const std::string& name, const std::string& description);

  /// Returns 0, 75 for a transient error, 2 for wrong usage, and otherwise 1.
  int run(int argument_count, char** arguments);

 private:
  [[nodiscard]] int report_error(const CommandError& error) const;

  CLI::App root_;
  CommandContext context_;
  std::map<const CLI::App*, CommandFunction> functions_;
};

}  // namespace blobpool::cli
