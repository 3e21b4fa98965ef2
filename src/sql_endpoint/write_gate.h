#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/runtime.h"

namespace blobpool::sql_endpoint {

/// Lets a handover begin between statements. Use it on the runtime's executor.
class WriteGate {
 public:
  /// Has its effect while a copy exists. It may be destroyed on any thread, and after the gate.
  using Guard = std::shared_ptr<void>;

  explicit WriteGate(Runtime& runtime) : runtime_(runtime) {}

  /// Fails with a transient error if one of `tables` is paused.
  Result<Guard> begin_write(const std::vector<std::string>& tables);
  /// Refuses new writes of `tables`, and returns when the running ones have ended, or at
  /// `deadline`.
  Task<Guard> pause_writes(std::vector<std::string> tables, TimePoint deadline);

 private:
  /// A table is in the set while its pointer has not expired.
  using TableSet = std::map<std::string, std::weak_ptr<void>>;

  static Guard add_tables(TableSet& set, const std::vector<std::string>& tables);
  static bool has_any_table(const TableSet& set, const std::vector<std::string>& tables);

  Runtime& runtime_;
  TableSet written_tables_;
  TableSet paused_tables_;
};

}  // namespace blobpool::sql_endpoint
