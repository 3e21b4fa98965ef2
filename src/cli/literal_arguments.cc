#include "cli/literal_arguments.h"

#include <ranges>
#include <vector>

namespace blobpool::cli {
namespace {

// No program argument contains it.
constexpr char kEscapeSuffix = '\0';

// NOLINTNEXTLINE(misc-no-recursion)
void add_unescaping(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    option->transform([](std::string value) {
      if (value.ends_with(kEscapeSuffix)) value.pop_back();
      return value;
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) add_unescaping(*subcommand);
}

}  // namespace

void parse_literal_arguments(CLI::App& command, std::span<char*> arguments) {
  add_unescaping(command);
  std::vector<std::string> reversed_arguments;
  for (const char* argument : arguments | std::views::drop(1) | std::views::reverse) {
    reversed_arguments.push_back(escape_argument(argument));
  }
  command.parse(reversed_arguments);
}

std::string escape_argument(std::string value) {
  if (!value.empty() &&
      (std::string_view("]}%+").contains(value.back()) || value.back() == kEscapeSuffix)) {
    value += kEscapeSuffix;
  }
  return value;
}

}  // namespace blobpool::cli
