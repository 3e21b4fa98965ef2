#pragma once

#include <CLI/CLI.hpp>
#include <span>
#include <string>

// CLI11 gives values such as "[1,2]", "[[aa]]", "{}", "%%" and "++" a meaning, and has no setting
// against that. They are valid names of parts and tables.

namespace blobpool::cli {

/// Parses the program's `arguments`, so that each option gets its values unchanged. Call it once
/// for each `command`. Throws as CLI::App::parse() does.
void parse_literal_arguments(CLI::App& command, std::span<char*> arguments);

/// Returns the argument of CLI::Option::add_result() that gives `value` to an option of a command
/// that parse_literal_arguments() has parsed.
std::string escape_argument(std::string value);

}  // namespace blobpool::cli
