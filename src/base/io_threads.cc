#include "base/io_threads.h"

#include <pthread.h>

namespace blobpool {

IoThreads::IoThreads(std::size_t thread_count, const std::string& thread_name)
    : loops_(thread_count) {
  for (Loop& loop : loops_) {
    loop.thread = std::thread([&loop] { loop.context.run(); });
    pthread_setname_np(loop.thread.native_handle(), thread_name.c_str());
  }
}

Executor IoThreads::get_next_executor() {
  return loops_[next_index_++ % loops_.size()].context.get_executor();
}

void IoThreads::stop() {
  for (Loop& loop : loops_) loop.context.stop();
  for (Loop& loop : loops_) {
    if (loop.thread.joinable()) loop.thread.join();
  }
}

}  // namespace blobpool
