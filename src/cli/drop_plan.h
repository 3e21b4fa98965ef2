#pragma once

#include "api/client.h"
#include "cli/confirmation.h"

namespace blobpool::cli {

/// Which of the parts that a command drops exist.
struct DropPlan {
  std::string table;
  std::vector<std::string> present_parts;
  std::vector<std::string> absent_parts;
  bool has_table = true;

  /// Returns a line for each part.
  [[nodiscard]] std::string format_lines(bool is_dry_run) const;
  /// Returns `document` with the plan's fields.
  [[nodiscard]] json::object extend_document(json::object document, bool is_dry_run) const;
};

/// Looks the parts up. If one exists and `confirmation` requires it, asks whether to drop them.
Task<Result<DropPlan>> confirm_drops(const api::Client& client, std::string table,
                                     std::vector<std::string> parts, Confirmation confirmation);

}  // namespace blobpool::cli
