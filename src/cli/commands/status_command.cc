#include <absl/strings/str_join.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <memory>

#include "api/error_mapping.h"
#include "cli/commands/commands.h"
#include "cli/options.h"
#include "cli/output/maintenance_output.h"
#include "cli/output/output.h"
#include "cli/parallel_calls.h"
#include "server/pool_documents.h"

namespace blobpool::cli {
namespace {

// An operator runs this command during incidents, when some members and the store do not answer.
constexpr Duration kMemberTimeout = 2s;
constexpr Duration kPoolTimeout = 5s;
constexpr std::size_t kMemberConcurrency = 64;

struct StatusArguments {
  api::ClientOptions client;
  StoreOptions store;
};

/// Returns the value at a JSON pointer as text, or "-" if there is none.
std::string get_text(const json::value& document, std::string_view pointer) {
  boost::system::error_code error;
  const json::value* value = document.find_pointer(pointer, error);
  if (value == nullptr || value->is_null() || *value == "") return "-";
  if (value->is_string()) return std::string(value->get_string());
  if (pointer.ends_with("_seconds")) return fmt::format("{:.1f}s", value->to_number<double>());
  if (pointer.ends_with("bytes")) return format_size(value->to_number<std::uint64_t>());
  return json::serialize(*value);
}

json::array get_status_array(const json::value& member, std::string_view key) {
  const json::value* status = member.as_object().if_contains("status");
  return status != nullptr && status->as_object().contains(key) ? status->at(key).as_array()
                                                                : json::array();
}

std::string format_max_lag(const json::value& member) {
  if (!get_status_array(member, "unknown_sources").empty()) return "unknown";
  const json::array sources = get_status_array(member, "sources");
  if (sources.empty()) return "-";
  const auto slowest = std::ranges::max_element(sources, {}, [](const auto& source) {
    return source.at("lag_seconds").template to_number<double>();
  });
  return get_text(*slowest, "/lag_seconds");
}

std::string format_own_status(const json::value& report) {
  const auto get_count = [&](std::string_view key, std::string_view noun) {
    return format_count(report.at(key).to_number<std::uint64_t>(), noun);
  };
  std::string text =
      fmt::format("member {} is {}: {}, {}, {}; {}\n", escape_name(get_text(report, "/member")),
                  get_text(report, "/state"), get_count("table_count", "table"),
                  get_count("part_count", "part"), get_text(report, "/bytes"),
                  get_count("lease_lapse_count", "lease lapse"));
  if (const std::string reason = get_text(report, "/mount_error/message"); reason != "-") {
    text += fmt::format("reason: {}\n", escape_name(reason));
  }
  return text + '\n';
}

std::string format_member_table(const json::array& members) {
  std::vector<std::vector<std::string>> rows = {{"MEMBER", "STATE", "LEASE", "EPOCH", "GENERATION",
                                                 "TABLES", "PARTS", "SIZE", "LAG", "ADDRESS"}};
  for (const json::value& member : members) {
    const auto get_field = [&](std::string_view pointer) { return get_text(member, pointer); };
    std::string state = get_field("/state");
    if (get_field("/status/state") != "-") state = get_field("/status/state");
    if (get_field("/error/code") != "-") {
      state += get_field("/error/code") == "unauthorized" ? " (no token)" : " (no reply)";
    }
    rows.push_back({get_field("/name"), state,
                    get_field("/state") == "live" ? get_field("/lease_remaining_seconds") : "-",
                    get_field("/epoch"), get_field("/generation"), get_field("/status/table_count"),
                    get_field("/status/part_count"), get_field("/status/bytes"),
                    format_max_lag(member), get_field("/address")});
  }
  return format_table(rows) + format_retained_parts(members);
}

std::string format_warnings(const json::array& members) {
  std::string text;
  for (const json::value& member : members) {
    const std::string name = escape_name(get_text(member, "/name"));
    for (const json::value& source : get_status_array(member, "unknown_sources")) {
      text += fmt::format("warning: {} follows {:?}, which is not a member of the pool\n", name,
                          get_text(source, ""));
    }
    if (!get_status_array(member, "conflicted_tables").empty()) {
      text += fmt::format("warning: {} has name conflicts: part_count={} tables={}\n", name,
                          get_text(member, "/status/conflicted_part_count"),
                          get_text(member, "/status/conflicted_tables"));
    }
  }
  return text;
}

std::string format_void_snapshots(const json::array& members) {
  std::string text;
  for (const json::value& member : members) {
    for (const json::value& snapshot : get_status_array(member, "void_snapshots")) {
      text += format_void_snapshot(get_text(member, "/name") + '@' + get_text(snapshot, ""));
    }
  }
  return text;
}

std::string format_collector(const json::value& collector) {
  std::string text = fmt::format(
      "collector: leader {}, generation {}, {}; {} reachable at the last round, {} to delete\n",
      get_text(collector, "/leader"), get_text(collector, "/generation"),
      get_text(collector, "/progress/phase"), get_text(collector, "/indexed_bytes"),
      get_text(collector, "/backlog_bytes"));
  const auto lagging = json::value_to<std::vector<std::string>>(collector.at("lagging_members"));
  if (!lagging.empty()) text += fmt::format("waiting for: {}\n", absl::StrJoin(lagging, ", "));
  if (const json::array& rounds = collector.at("rounds").as_array();
      !rounds.empty() && rounds.back().at("error") != "") {
    text +=
        fmt::format("the last round failed: {}\n", escape_name(get_text(rounds.back(), "/error")));
  }
  return text;
}

std::string format_report(const json::object& report) {
  const std::string own_status = report.contains("member") ? format_own_status(report) : "";
  if (const json::value* error = report.if_contains("pool_error")) {
    return fmt::format("{}the pool's state is unavailable: {}\n", own_status,
                       escape_name(get_text(*error, "/message")));
  }
  const json::array& members = report.at("members").as_array();
  return fmt::format("{}{}{}{}\n{}", own_status, format_member_table(members),
                     format_void_snapshots(members), format_warnings(members),
                     format_collector(report.at("collector")));
}

Task<Result<json::object>> fetch_document(IoThreads& threads, api::ClientOptions options,
                                          std::string name, Duration timeout) {
  options.request_timeout = options.request_timeout.value_or(timeout);
  CO_ASSIGN_OR_RETURN(const api::Client client, api::Client::create(threads, options));
  co_return co_await client.fetch_document<json::object>({.segments = {"v1", name}});
}

/// Adds to each member that holds its lease its own "status", or the "error" of asking for it.
Task<Status> add_member_statuses(IoThreads& threads, api::ClientOptions options,
                                 json::array& members) {
  co_return co_await call_in_parallel(
      members.size(), kMemberConcurrency, [&](std::size_t index) -> Task<Status> {
        json::object& member = members[index].as_object();
        if (member["state"] != "live" || member["address"] == "") co_return Status();
        options.server_url = member["address"].as_string();
        const auto status = co_await fetch_document(threads, options, "status", kMemberTimeout);
        if (!status) member["error"] = api::encode_error(status.error()).at("error");
        // After a crash, another member may have taken the address.
        if (status && status->at("member") == member["name"]) member["status"] = *status;
        co_return Status();
      });
}

Task<Result<json::object>> read_pool_from_bucket(StoreOptions store) {
  CO_ASSIGN_OR_RETURN(const auto maintenance, Maintenance::open(store));
  CO_ASSIGN_OR_RETURN(const auto members, co_await maintenance->list_members());
  CO_ASSIGN_OR_RETURN(const auto collector, co_await maintenance->get_collector_status());
  json::object pool = server::describe_members(members);
  pool["collector"] = server::describe_collector(collector);
  co_return pool;
}

Task<Result<json::object>> read_pool_from_member(IoThreads& threads, api::ClientOptions options) {
  CO_ASSIGN_OR_RETURN(json::object pool,
                      co_await fetch_document(threads, options, "members", kPoolTimeout));
  CO_ASSIGN_OR_RETURN(auto collector,
                      co_await fetch_document(threads, options, "gc", kPoolTimeout));
  pool["collector"] = std::move(collector);
  co_return pool;
}

Task<Status> print_status(const CommandContext& context, StatusArguments arguments) {
  IoThreads threads(1, "client");
  const api::ClientOptions& options = arguments.client;
  json::object report;
  if (!arguments.store.pool_url.empty()) {
    CO_ASSIGN_OR_RETURN(report, co_await read_pool_from_bucket(arguments.store));
  } else {
    CO_ASSIGN_OR_RETURN(report, co_await fetch_document(threads, options, "status", kPoolTimeout));
    const Result<json::object> pool = co_await read_pool_from_member(threads, options);
    if (pool) report.insert(pool->begin(), pool->end());
    if (!pool) report["pool_error"] = api::encode_error(pool.error()).at("error");
  }
  if (json::value* members = report.if_contains("members")) {
    CO_RETURN_IF_ERROR(co_await add_member_statuses(threads, options, members->as_array()));
  }
  context.print_result(report, format_report(report));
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
