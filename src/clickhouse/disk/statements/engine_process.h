#pragma once

#include "clickhouse/disk/file_system_types.h"

namespace blobpool::clickhouse {

/// The ClickHouse process that runs the statements.
class EngineProcess {
 public:
  explicit EngineProcess(ProcessFinder find_process) : find_process_(find_process) {}

  /// The thread runs a statement.
  void record_thread(ThreadId thread) {
    process_ = find_process_(thread);
    is_confirmed_ = true;
  }
  /// The thread reads what ClickHouse reads at its start, as a program such as tar also does.
  /// Returns true if it takes the place of the previous process, which has exited or has run no
  /// statement.
  bool record_reader(ThreadId thread) {
    const ProcessId process = find_process_(thread);
    if (process == process_ || (is_confirmed_ && is_running())) return false;
    process_ = process;
    is_confirmed_ = false;
    return true;
  }
  [[nodiscard]] bool has_thread(ThreadId thread) const { return find_process_(thread) == process_; }
  [[nodiscard]] bool has_exited(ThreadId thread) const {
    return find_process_(thread) == filesystem::kExitedProcess;
  }

 private:
  [[nodiscard]] bool is_running() const {
    return process_ != filesystem::kExitedProcess && !has_exited(process_);
  }

  ProcessFinder find_process_;
  ProcessId process_ = filesystem::kExitedProcess;
  bool is_confirmed_ = false;
};

}  // namespace blobpool::clickhouse
