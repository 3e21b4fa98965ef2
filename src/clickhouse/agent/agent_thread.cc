#include "clickhouse/agent/agent_thread.h"

#include <boost/asio/post.hpp>

#include "base/stop_runtime.h"

namespace blobpool::clickhouse {

Result<std::unique_ptr<AgentThread>> AgentThread::start(
    const ConnectionOptions& options, const std::filesystem::path& mount_directory,
    filesystem::ViewHost& view_host, Member& member) {
  auto self = std::make_unique<AgentThread>();
  ASSIGN_OR_RETURN(self->connection_, open_connection(self->thread_, options));
  self->agent_ =
      std::make_unique<SchemaAgent>(self->runtime_, *self->connection_, view_host, mount_directory);
  self->restorer_ = std::make_unique<TableRestorer>(self->runtime_, *self->connection_, member);
  asio::post(self->runtime_.get_executor(),
             [agent = self->agent_.get(), &member] { agent->start(member); });
  return self;
}

void AgentThread::stop() {
  if (std::exchange(is_stopped_, true)) return;
  stop_runtime(runtime_, [this] {
    if (connection_) connection_->close();
  });
  thread_.stop();
}

Task<Result<api::ClickHouseStatusDocument>> AgentThread::get_status() {
  const auto read_status =
      [](const SchemaAgent& agent) -> Task<Result<api::ClickHouseStatusDocument>> {
    co_return agent.get_status();
  };
  return runtime_.call(read_status(*agent_));
}

Task<Result<std::vector<HealthProblem>>> AgentThread::list_problems() {
  const auto read_problems =
      [](const SchemaAgent& agent) -> Task<Result<std::vector<HealthProblem>>> {
    co_return agent.list_problems();
  };
  return runtime_.call(read_problems(*agent_));
}

}  // namespace blobpool::clickhouse
