#pragma once

#include "filesystem/file_system.h"

namespace blobpool::filesystem {

/// The kernel's side of a mount. It repeats a call until some process has answered it.
class KernelCalls {
 public:
  /// The clients run on `runtime`.
  explicit KernelCalls(Runtime& runtime) : runtime_(runtime) {}

  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  /// `file_system` gets the calls until `runtime` stops.
  void start_serving(Runtime& runtime, FileSystem& file_system);

  /// Runs `call`, which takes a FileSystem and a CallId, in the serving process.
  template <typename Call,
            typename Value = std::invoke_result_t<Call, FileSystem&, CallId>::value_type>
  Task<Value> run_call(Call call) {
    std::optional<Value> value;
    co_await repeat_call([&](FileSystem& file_system, CallId id) -> Task<> {
      value.emplace(co_await call(file_system, id));
    });
    co_return std::move(value).value();
  }
  /// The same for a call that opens a node if it succeeds.
  Task<FileResult<NodeStatus>> run_open(
      std::function<Task<FileResult<NodeStatus>>(FileSystem&, CallId)> call);
  Task<> close_node(Inode inode, OpenMode mode);

  /// Called between the flush of the journal and each reply. It may stop the serving runtime.
  std::function<void(FileSystem&)> observe_reply = [](FileSystem& /*file_system*/) {};

 private:
  struct Server {
    Server(Runtime& server_runtime, FileSystem& served)
        : runtime(server_runtime), file_system(served), results(served.get_journal(), "handles") {}

    Runtime& runtime;
    FileSystem& file_system;
    /// The number and the result of the last open or close in each slot.
    JournaledMap<std::uint32_t, std::pair<std::uint64_t, NodeStatus>> results;
  };

  Task<> repeat_call(std::function<Task<>(FileSystem&, CallId)> call);

  Runtime& runtime_;
  Condition server_started_{runtime_};
  std::deque<Server> servers_;
  std::set<std::uint32_t> used_slots_;
  std::uint64_t call_count_ = 0;
};

}  // namespace blobpool::filesystem
