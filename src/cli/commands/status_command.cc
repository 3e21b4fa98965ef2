#include <absl/strings/str_join.h>

#include <algorithm>
#include <memory>

#include "base/units.h"
#include "cli/commands/commands.h"
#include "cli/options.h"
#include "cli/output/output.h"
#include "server/monitoring/health.h"
#include "server/pool_documents.h"

namespace blobpool::cli {
namespace {

// An operator runs this command during incidents, when some members and the store do not answer.
constexpr Duration kMemberTimeout = 2s;
constexpr Duration kPoolTimeout = 5s;

struct StatusArguments {
  api::ClientOptions client;
  StoreOptions store;
};

std::string format_seconds(double seconds) { return fmt::format("{:.1f}s", seconds); }

std::string_view get_health_name(std::string_view severity) {
  return severity == "critical" ? "unhealthy" : "degraded";
}

std::string format_problems(const std::vector<api::ProblemDocument>& problems) {
  if (problems.empty()) return "the pool is healthy\n";
  std::string text = fmt::format("the pool is {}: {}", get_health_name(problems.front().severity),
                                 escape_name(problems.front().message));
  text += problems.size() > 1 ? fmt::format(" (and {} more)\n", problems.size() - 1) : "\n";
  for (const api::ProblemDocument& problem : problems | std::views::drop(1)) {
    text += fmt::format("  {}: {}\n", problem.severity, escape_name(problem.message));
  }
  return text;
}

std::string format_own_status(const api::StatusDocument& status) {
  return fmt::format("member {} is {}: {}, {}, {}; {}\n", escape_name(status.member), status.state,
                     format_count(status.table_count, "table"),
                     format_count(status.part_count, "part"), format_size(status.bytes),
                     format_count(status.lease_lapse_count, "lease lapse"));
}

std::string format_state(const api::MemberHealthDocument& member) {
  if (member.condition != "live" || member.severity == "healthy") return member.condition;
  return fmt::format("live ({})", get_health_name(member.severity));
}

std::vector<std::string> format_content(const std::optional<api::StatusDocument>& status) {
  if (!status) return {"-", "-", "-", "-"};
  std::string lag = "-";
  if (!status->sources.empty()) {
    lag = format_seconds(
        std::ranges::max(status->sources, {}, &api::SourceDocument::lag_seconds).lag_seconds);
  }
  return {std::to_string(status->table_count), std::to_string(status->part_count),
          format_size(status->bytes), status->unknown_sources.empty() ? lag : "unknown"};
}

std::string format_member_table(const std::vector<api::MemberHealthDocument>& members) {
  std::vector<std::vector<std::string>> rows = {{"MEMBER", "STATE", "LEASE", "EPOCH", "GENERATION",
                                                 "TABLES", "PARTS", "SIZE", "LAG", "ADDRESS"}};
  for (const api::MemberHealthDocument& member : members) {
    rows.push_back({member.name, format_state(member),
                    member.state == "live" ? format_seconds(member.lease_remaining_seconds) : "-",
                    std::to_string(member.epoch), std::to_string(member.generation)});
    rows.back().append_range(format_content(member.status));
    rows.back().push_back(member.address.empty() ? "-" : member.address);
  }
  return format_table(rows);
}

std::string format_collector(const api::CollectorDocument& collector) {
  std::string text = fmt::format(
      "collector: leader {}, generation {}, {}; {} reachable at the last round, {} to delete\n",
      collector.leader.empty() ? "-" : escape_name(collector.leader), collector.generation,
      collector.progress.phase, format_size(collector.indexed_bytes),
      format_size(collector.backlog_bytes));
  if (!collector.lagging_members.empty()) {
    text += fmt::format("waiting for: {}\n",
                        escape_name(absl::StrJoin(collector.lagging_members, ", ")));
  }
  return text;
}

template <typename Document>
Task<Result<Document>> fetch_document(IoThreads& threads, api::ClientOptions options,
                                      std::string name, Duration timeout) {
  options.request_timeout = options.request_timeout.value_or(timeout);
  CO_ASSIGN_OR_RETURN(const api::Client client, api::Client::create(threads, options));
  co_return co_await client.fetch_document<Document>({.segments = {"v1", name}});
}

Task<CommandStatus> print_status(const CommandContext& context, StatusArguments arguments) {
  IoThreads threads(1, "client");
  const auto fetch_status = [&](const std::string& url, Duration timeout) {
    api::ClientOptions options = arguments.client;
    options.server_url = url;
    return fetch_document<api::StatusDocument>(threads, options, "status", timeout);
  };
  api::HealthDocument health;
  std::optional<api::StatusDocument> own_status;
  if (!arguments.store.pool_url.empty()) {
    CO_ASSIGN_OR_RETURN(const auto maintenance, Maintenance::open(arguments.store));
    CO_ASSIGN_OR_RETURN(health, co_await server::read_pool_health(*maintenance));
  } else {
    CO_ASSIGN_OR_RETURN(own_status,
                        co_await fetch_status(arguments.client.server_url, kPoolTimeout));
    const auto reply = co_await fetch_document<api::HealthDocument>(threads, arguments.client,
                                                                    "health", kPoolTimeout);
    health =
        reply ? *reply : api::HealthDocument{.pool_error = server::describe_error(reply.error())};
  }
  co_await server::add_member_statuses(health, [&](const api::MemberDocument& member) {
    return fetch_status(member.address, kMemberTimeout);
  });
  server::assess_health(health, own_status);

  json::object report = server::encode_health(health);
  std::string text = format_problems(health.problems);
  if (own_status) {
    const json::object fields = json::value_from(*own_status).as_object();
    report.insert(fields.begin(), fields.end());
    text += format_own_status(*own_status);
  }
  if (health.collector) {
    text += fmt::format("\n{}\n{}", format_member_table(health.members),
                        format_collector(*health.collector));
  }
  context.print_result(report, text);
  co_return Status();
}

}  // namespace

void add_status_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command = command_line.add_command(
      "status", "Show every member and the collector, through --server or from --pool",
      [arguments](const CommandContext& context) { return print_status(context, *arguments); });
  add_client_options(command, arguments->client);
  add_store_options(command, arguments->store)->envname("");
}

}  // namespace blobpool::cli
