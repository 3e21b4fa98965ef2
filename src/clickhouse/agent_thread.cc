#include "clickhouse/agent_thread.h"

#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>
#include <thread>

namespace blobpool::clickhouse {

Result<std::unique_ptr<AgentThread>> AgentThread::start(
    const ConnectionOptions& options, const std::filesystem::path& mount_directory,
    filesystem::ViewHost& view_host, Member& member) {
  auto self = std::make_unique<AgentThread>();
  ASSIGN_OR_RETURN(self->connection_, open_connection(self->thread_, options));
  self->agent_ =
      std::make_unique<SchemaAgent>(self->runtime_, *self->connection_, view_host, mount_directory);
  asio::post(self->runtime_.get_executor(),
             [agent = self->agent_.get(), &member] { agent->start(member); });
  return self;
}

AgentThread::~AgentThread() {
  const auto stop_tasks = [this]() -> Task<bool> {
    runtime_.stop();
    if (connection_) connection_->close();
    co_return runtime_.get_task_count() == 0;
  };
  while (!asio::co_spawn(runtime_.get_executor(), stop_tasks, asio::use_future).get()) {
    std::this_thread::sleep_for(1ms);
  }
  thread_.stop();
}

Task<Result<api::ClickHouseStatusDocument>> AgentThread::get_status() {
  const auto read_status =
      [](const SchemaAgent& agent) -> Task<Result<api::ClickHouseStatusDocument>> {
    co_return agent.get_status();
  };
  return runtime_.call(read_status(*agent_));
}

}  // namespace blobpool::clickhouse
