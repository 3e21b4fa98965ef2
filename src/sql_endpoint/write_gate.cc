#include "sql_endpoint/write_gate.h"

#include <algorithm>

namespace blobpool::sql_endpoint {
namespace {

constexpr Duration kPollInterval = 5ms;

}  // namespace

Result<WriteGate::Guard> WriteGate::begin_write(const std::vector<std::string>& tables) {
  if (has_any_table(paused_tables_, tables))
    return make_error(ErrorCode::not_mounted, "the table is being handed over");
  return add_tables(written_tables_, tables);
}

Task<WriteGate::Guard> WriteGate::pause_writes(std::vector<std::string> tables,
                                               TimePoint deadline) {
  const Guard guard = add_tables(paused_tables_, tables);
  while (has_any_table(written_tables_, tables) && runtime_.get_time() < deadline)
    co_await runtime_.sleep_for(kPollInterval);
  co_return guard;
}

WriteGate::Guard WriteGate::add_tables(TableSet& set, const std::vector<std::string>& tables) {
  std::erase_if(set, [](const auto& entry) { return entry.second.expired(); });
  const auto guards = std::make_shared<std::vector<Guard>>();
  for (const std::string& table : tables) {
    Guard guard = set[table].lock();
    if (!guard) set[table] = guard = std::make_shared<char>();
    guards->push_back(std::move(guard));
  }
  return guards;
}

bool WriteGate::has_any_table(const TableSet& set, const std::vector<std::string>& tables) {
  return std::ranges::any_of(tables, [&](const std::string& table) {
    const auto entry = set.find(table);
    return entry != set.end() && !entry->second.expired();
  });
}

}  // namespace blobpool::sql_endpoint
