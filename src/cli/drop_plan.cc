#include "cli/drop_plan.h"

#include <set>

#include "cli/output/output.h"
#include "cli/parallel_calls.h"

namespace blobpool::cli {
namespace {

constexpr std::size_t kLookupConcurrency = 16;

/// Returns the first part whose name starts with `prefix`. A listing, unlike a read, also succeeds
/// for a conflicted or damaged part.
Task<Result<std::optional<std::string>>> find_first_part(const api::Client& client,
                                                         std::string table, std::string prefix) {
  CO_ASSIGN_OR_RETURN(const auto list, co_await client.fetch_document<api::PartListDocument>(
                                           {.segments = {"v1", "tables", table, "parts"},
                                            .query = {{"prefix", prefix}, {"limit", "1"}}}));
  if (list.parts.empty()) co_return std::nullopt;
  co_return list.parts.front().name;
}

}  // namespace

std::string DropPlan::format_lines(bool is_dry_run) const {
  const std::string table_name = escape_name(table);
  if (!has_table) return fmt::format("nothing to drop: there is no table {}\n", table_name);
  std::string text;
  for (const std::string& part : present_parts) {
    text += fmt::format("{} {}/{}\n", is_dry_run ? "would drop" : "dropped", table_name,
                        escape_name(part));
  }
  for (const std::string& part : absent_parts) {
    text +=
        fmt::format("nothing to drop: table {} has no part {}\n", table_name, escape_name(part));
  }
  return text;
}

json::object DropPlan::extend_document(json::object document, bool is_dry_run) const {
  document["is_dry_run"] = is_dry_run;
  document["dropped_parts"] = json::value_from(present_parts);
  document["absent_parts"] = json::value_from(absent_parts);
  return document;
}

Task<Result<DropPlan>> confirm_drops(const api::Client& client, std::string table,
                                     std::vector<std::string> parts, Confirmation confirmation) {
  std::set<std::string> listed_parts;
  const auto look_up_part = [&](std::size_t index) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto first, co_await find_first_part(client, table, parts[index]));
    if (first) listed_parts.insert(*first);
    co_return Status();
  };
  CO_RETURN_IF_ERROR(co_await call_in_parallel(parts.size(), kLookupConcurrency, look_up_part));
  DropPlan plan{.table = table};
  for (const std::string& part : parts) {
    (listed_parts.contains(part) ? plan.present_parts : plan.absent_parts).push_back(part);
  }
  if (!parts.empty() && listed_parts.empty()) {
    CO_ASSIGN_OR_RETURN(const auto first, co_await find_first_part(client, table, ""));
    plan.has_table = first.has_value();
  }
  if (!plan.present_parts.empty() && confirmation.must_ask()) {
    CO_RETURN_IF_ERROR(ask_for_confirmation(plan.format_lines(/*is_dry_run=*/true)));
  }
  co_return plan;
}

}  // namespace blobpool::cli
