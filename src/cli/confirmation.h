#pragma once

#include <CLI/CLI.hpp>
#include <string_view>

#include "blobpool/result.h"

namespace blobpool::cli {

/// The flags of a destructive command.
struct Confirmation {
  bool is_dry_run = false;
  bool is_confirmed = false;

  /// Adds --dry-run and --yes. This object must outlive the parse.
  void add_flags(CLI::App& command);
  /// True if neither flag is set, and standard input is a terminal.
  [[nodiscard]] bool must_ask() const;
};

/// Prints `plan` and a question to standard error, and fails unless the answer is "y" or "yes".
Status ask_for_confirmation(std::string_view plan);

}  // namespace blobpool::cli
