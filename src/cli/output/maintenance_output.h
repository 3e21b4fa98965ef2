#pragma once

#include <string>

#include "api/documents.h"

// The text forms of the documents in server/maintenance_operations.h.

namespace blobpool::cli {

std::string format_collection(const json::value& document);
std::string format_collector_status(const json::value& document);
std::string format_check_report(const json::value& document);
std::string format_repair_report(const json::value& document);
/// False if the document of a repair reports an intact pool.
bool has_repairs(const json::value& document);
/// One line for each stopped member of `members`, with the parts that it retains.
std::string format_retained_parts(const json::array& members);
std::string format_usage(const json::value& document);
std::string format_members(const json::value& document);
std::string format_dropped_member(const json::value& document);
/// Indented JSON.
std::string format_document(const json::value& document);

}  // namespace blobpool::cli
