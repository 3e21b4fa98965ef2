#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

namespace blobpool::cli {

struct ProcessSpecification {
  /// The first element is the program's path.
  std::vector<std::string> command;
  /// Added to this process's environment.
  std::map<std::string, std::string> environment;
  /// Standard output and standard error are appended to it.
  std::filesystem::path log_path;
};

/// A process that never outlives this object, nor the thread that started it. It has its own
/// process group, so that Ctrl-C reaches only the parent, which then decides the order of stopping.
class ChildProcess {
 public:
  /// Throws std::system_error.
  explicit ChildProcess(const ProcessSpecification& specification);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  bool is_running();
  void request_stop();

 private:
  struct State;
  std::unique_ptr<State> state_;
  pid_t pid_ = 0;
};

}  // namespace blobpool::cli
