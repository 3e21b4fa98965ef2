#include "cli/confirmation.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <iostream>
#include <string>

#include "base/errors.h"
#include "cli/output/output.h"

namespace blobpool::cli {

void Confirmation::add_flags(CLI::App& command) {
  command.add_flag("--dry-run", is_dry_run, "Only report what it would change");
  command.add_flag("-y,--yes", is_confirmed, "Do not ask first on a terminal");
}

bool Confirmation::must_ask() const {
  return !is_dry_run && !is_confirmed && ::isatty(STDIN_FILENO) != 0;
}

Status ask_for_confirmation(std::string_view plan) {
  write_output(stderr, fmt::format("{}Continue? [y/N] ", plan));
  std::string line;
  std::getline(std::cin, line);
  const std::string answer = absl::AsciiStrToLower(absl::StripAsciiWhitespace(line));
  if (answer == "y" || answer == "yes") return {};
  return make_error(ErrorCode::precondition_failed, "not confirmed; nothing was changed");
}

}  // namespace blobpool::cli
