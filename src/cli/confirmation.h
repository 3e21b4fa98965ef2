#pragma once

#include <string_view>

#include "blobpool/result.h"

namespace blobpool::cli {

/// True if standard input is a terminal, so that a destructive command asks first.
bool is_interactive();

/// Prints `question` to standard error, and fails unless the answer is "y" or "yes".
Status ask_for_confirmation(std::string_view question);

}  // namespace blobpool::cli
