#include "cli/confirmation.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <iostream>
#include <string>

#include "base/errors.h"
#include "cli/output/output.h"

namespace blobpool::cli {

bool is_interactive() { return ::isatty(STDIN_FILENO) != 0; }

Status ask_for_confirmation(std::string_view question) {
  write_output(stderr, fmt::format("{} [y/N] ", question));
  std::string line;
  std::getline(std::cin, line);
  const std::string answer = absl::AsciiStrToLower(absl::StripAsciiWhitespace(line));
  if (answer == "y" || answer == "yes") return {};
  return make_error(ErrorCode::precondition_failed, "not confirmed; nothing was changed");
}

}  // namespace blobpool::cli
