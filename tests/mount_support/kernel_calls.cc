#include "mount_support/kernel_calls.h"

namespace blobpool::filesystem {

void KernelCalls::start_serving(Runtime& runtime, FileSystem& file_system) {
  servers_.emplace_back(runtime, file_system);
  file_system.get_journal().release_saved_records();
  server_started_.notify_all();
}

Task<> KernelCalls::repeat_call(std::function<Task<>(FileSystem&, CallId)> call) {
  CallId id{.number = ++call_count_};
  while (!used_slots_.insert(id.slot).second) ++id.slot;
  while (true) {
    co_await server_started_.wait_until([&] { return !servers_.back().runtime.is_stopped(); });
    Server& server = servers_.back();
    const auto execute = [&]() -> Task<Result<bool>> {
      co_await call(server.file_system, id);
      server.file_system.get_journal().flush();
      if (!server.runtime.is_stopped()) observe_reply(server.file_system);
      co_return !server.runtime.is_stopped();
    };
    if ((co_await server.runtime.call(execute())).value_or(false)) break;
  }
  used_slots_.erase(id.slot);
}

Task<FileResult<NodeStatus>> KernelCalls::run_open(
    std::function<Task<FileResult<NodeStatus>>(FileSystem&, CallId)> call) {
  co_return co_await run_call(
      [&](FileSystem& file_system, CallId id) -> Task<FileResult<NodeStatus>> {
        auto& results = servers_.back().results;
        if (results[id.slot].first != id.number) {
          CO_ASSIGN_OR_RETURN(const NodeStatus status, co_await call(file_system, id));
          results[id.slot] = {id.number, status};
        }
        co_return results[id.slot].second;
      });
}

Task<> KernelCalls::close_node(Inode inode, OpenMode mode) {
  std::ignore = co_await run_open(
      [&](FileSystem& file_system, CallId /*id*/) -> Task<FileResult<NodeStatus>> {
        file_system.close_node(inode, mode);
        co_return NodeStatus();
      });
}

}  // namespace blobpool::filesystem
