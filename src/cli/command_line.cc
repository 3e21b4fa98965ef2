#include "cli/command_line.h"

#include <sysexits.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/json/serialize.hpp>
#include <cstdio>

#include "api/error_mapping.h"
#include "cli/literal_arguments.h"
#include "cli/output/output.h"

namespace blobpool::cli {
namespace {

constexpr int kUsageExitStatus = 2;

CommandStatus run_to_completion(Task<CommandStatus> task) {
  asio::io_context context(1);
  std::future<CommandStatus> status = asio::co_spawn(context, std::move(task), asio::use_future);
  context.run();
  try {
    return status.get();
  } catch (const std::runtime_error& error) {
    // From the file system, from writing the output, or from a reply of an unexpected shape.
    return make_error(ErrorCode::internal, "{}", error.what());
  }
}

/// An unset shell variable must not select the live tables, all tables, or another store. CLI11
/// would also take the argument after "--name=" for its value.
CommandStatus check_empty_arguments(std::span<char*> arguments) {
  bool has_options = true;
  for (std::size_t index = 1; index < arguments.size(); ++index) {
    const std::string_view argument = arguments[index];
    if (argument.empty()) {
      return make_usage_error(
          fmt::format("the argument after {:?} is empty", std::string_view(arguments[index - 1])));
    }
    if (has_options && argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      return make_usage_error(fmt::format("the value of {:?} is empty", argument));
    }
    has_options = has_options && argument != "--";
  }
  return {};
}

}  // namespace

void CommandContext::print_result(const json::value& document, std::string_view text) const {
  write_output(stdout, is_json ? json::serialize(document) + '\n' : text);
}

std::unexpected<CommandError> make_usage_error(std::string message) {
  return std::unexpected(
      CommandError({ErrorCode::invalid_argument, std::move(message)}, FailureKind::usage));
}

std::unexpected<CommandError> make_reported_error(ErrorCode code, std::string message) {
  return std::unexpected(CommandError({code, std::move(message)}, FailureKind::reported));
}

CommandLine::CommandLine()
    : root_("A deduplicated storage pool for the table data of database servers, in one S3 bucket.",
            "blobpool") {
  root_.set_version_flag("--version", "blobpool " BLOBPOOL_VERSION);
  root_.add_flag("--json", context_.is_json, "Print the result as JSON");
  root_.require_subcommand(0, 1);
  root_.footer("Exit status: 0 success, 75 transient error, 2 wrong usage, 1 any other error.");
}

CLI::App& CommandLine::add_command(const std::string& name, const std::string& description,
                                   CommandFunction function) {
  return add_command(root_, name, description, std::move(function));
}

CLI::App& CommandLine::add_command(CLI::App& parent, const std::string& name,
                                   const std::string& description, CommandFunction function) {
  CLI::App* command = parent.add_subcommand(name, description);
  command->add_flag("--json", context_.is_json, "Print the result as JSON");
  functions_.emplace(command, std::move(function));
  return *command;
}

CLI::App& CommandLine::add_group(const std::string& name, const std::string& description) {
  return *root_.add_subcommand(name, description)->require_subcommand(0, 1);
}

int CommandLine::run(int argument_count, char** arguments) {
  context_.arguments = std::span(arguments, argument_count);
  const auto report_usage_error = [this](const CommandError& error) {
    context_.is_json = std::ranges::contains(context_.arguments, std::string_view("--json"));
    return report_error(error);
  };
  if (const CommandStatus status = check_empty_arguments(context_.arguments); !status)
    return report_usage_error(status.error());
  try {
    parse_literal_arguments(root_, context_.arguments);
  } catch (const CLI::Success& request) {
    return root_.exit(request);
  } catch (const CLI::ParseError& error) {
    return report_usage_error(
        make_usage_error(fmt::format("{} (see --help)", error.what())).error());
  }
  const CLI::App* command = &root_;
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  const auto function = functions_.find(command);
  if (function == functions_.end()) {
    write_output(stderr, command->help());
    return kUsageExitStatus;
  }
  const CommandStatus status = run_to_completion(function->second(context_));
  return status ? 0 : report_error(status.error());
}

int CommandLine::report_error(const CommandError& error) const {
  const auto& [cause, kind] = error;
  std::string text =
      kind == FailureKind::usage ? "wrong usage: " + cause.message : format_as(cause);
  if (kind == FailureKind::reported) text += "; see the report";
  // If an output fails here, only the exit status can report the error.
  std::ignore = std::fputs(fmt::format("blobpool: {}\n", text).c_str(), stderr);
  if (context_.is_json && kind != FailureKind::reported) {
    std::ignore = std::puts(json::serialize(api::encode_error(cause)).c_str());
  }
  if (kind == FailureKind::usage) return kUsageExitStatus;
  return cause.is_transient() ? EX_TEMPFAIL : 1;
}

}  // namespace blobpool::cli
