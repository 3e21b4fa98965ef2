// ls, cat and export.

#include <unistd.h>

#include <algorithm>
#include <boost/asio/signal_set.hpp>
#include <boost/scope/scope_exit.hpp>
#include <csignal>
#include <filesystem>
#include <limits>
#include <memory>

#include "cli/commands/commands.h"
#include "cli/download.h"
#include "cli/options.h"
#include "cli/output/output.h"
#include "cli/output/progress_bar.h"
#include "cli/parallel_calls.h"

namespace blobpool::cli {
namespace {

namespace fs = std::filesystem;

// Hides the store's latency for parts of many small files.
constexpr std::size_t kExportConcurrency = 16;
constexpr std::size_t kShownHashLength = 16;

struct ReadArguments {
  api::FileRequest file;
  std::uint64_t offset = 0;
  std::uint64_t length = std::numeric_limits<std::uint64_t>::max();
  std::string directory;
};

using Rows = std::vector<std::vector<std::string>>;

Task<CommandStatus> list_entries(const CommandContext& context, const api::Client& client,
                                 ReadArguments arguments) {
  const api::FileRequest& target = arguments.file;
  if (target.table.empty()) {
    CO_ASSIGN_OR_RETURN(const auto list,
                        co_await client.list_tables(target.min_position, target.snapshot));
    Rows rows = {{"TABLE", "PARTS", "SIZE"}};
    for (const api::TableDocument& table : list.tables) {
      rows.push_back({table.name, fmt::to_string(table.part_count), format_size(table.bytes)});
    }
    context.print_result(json::value_from(list), format_table(rows));
  } else if (target.part.empty()) {
    CO_ASSIGN_OR_RETURN(const auto list, co_await client.list_parts(
                                             target.table, target.min_position, target.snapshot));
    Rows rows = {{"PART", "SIZE", "CONTENT HASH"}};
    for (const api::ListedPartDocument& part : list.parts) {
      rows.push_back({part.name, format_size(part.bytes),
                      part.is_conflicted == true ? "conflicted"
                                                 : part.content_hash.substr(0, kShownHashLength)});
    }
    context.print_result(json::value_from(list), format_table(rows));
  } else {
    CO_ASSIGN_OR_RETURN(const auto part, co_await client.get_part(target));
    Rows rows = {{"FILE", "SIZE"}};
    for (const api::FileDocument& file : part.files) {
      rows.push_back({file.path, format_size(file.size)});
    }
    context.print_result(json::value_from(part), format_table(rows));
  }
  co_return Status();
}

Task<CommandStatus> print_file(const CommandContext& /*context*/, const api::Client& client,
                               ReadArguments arguments) {
  api::FileRequest& request = arguments.file;
  CO_ASSIGN_OR_RETURN(const api::PartDetailDocument part, co_await client.get_part(request));
  const auto file = std::ranges::find(part.files, request.path, &api::FileDocument::path);
  if (file == part.files.end()) {
    co_return make_error(ErrorCode::not_found, "part={:?} has no file with path={:?}", request.part,
                         request.path);
  }
  if (arguments.offset > file->size) {
    co_return make_error(ErrorCode::invalid_range, "offset={} is beyond the file's size={}",
                         arguments.offset, file->size);
  }
  request.content_hash = part.content_hash;
  const ByteRange range{arguments.offset,
                        std::min(arguments.length, file->size - arguments.offset)};
  const bool shows_progress = isatty(STDOUT_FILENO) == 0;
  ProgressBar progress("cat");
  std::uint64_t done_bytes = 0;
  co_return co_await download_file(client, request, range, [&](std::string_view bytes) {
    write_output(stdout, bytes);
    done_bytes += bytes.size();
    if (shows_progress) progress.set_byte_progress(done_bytes, range.length);
  });
}

Task<Status> export_file(const api::Client& client, api::FileRequest request, std::uint64_t size,
                         fs::path directory, std::function<void(std::size_t)> count_bytes) {
  const fs::path relative_path(request.path);
  if (relative_path.is_absolute() || std::ranges::contains(relative_path, "..")) {
    co_return make_error(ErrorCode::corrupt, "the server lists the unsafe path={:?}", request.path);
  }
  const fs::path location = directory / relative_path;
  std::error_code ignored_error;  // fopen reports it.
  fs::create_directories(location.parent_path(), ignored_error);
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> output(std::fopen(location.c_str(), "wbx"),
                                                               std::fclose);
  try {
    if (!output) throw std::system_error(errno, std::generic_category(), "cannot create the file");
    co_return co_await download_file(client, request, {0, size}, [&](std::string_view bytes) {
      write_output(output.get(), bytes);
      count_bytes(bytes.size());
    });
  } catch (const std::system_error& error) {
    co_return make_error(ErrorCode::internal, "{:?}: {}", location.string(), error.what());
  }
}

Task<Status> export_files(const api::Client& client, api::FileRequest request,
                          const api::PartDetailDocument& part, fs::path directory) {
  ProgressBar progress("export");
  std::uint64_t done_bytes = 0;
  const auto count_bytes = [&](std::size_t size) {
    progress.set_byte_progress(done_bytes += size, part.bytes);
  };
  request.content_hash = part.content_hash;
  co_return co_await call_in_parallel(
      part.files.size(), kExportConcurrency, [&](std::size_t index) {
        request.path = part.files[index].path;
        return export_file(client, request, part.files[index].size, directory, count_bytes);
      });
}

Task<CommandStatus> export_part(const CommandContext& context, const api::Client& client,
                                ReadArguments arguments) {
  const api::FileRequest& request = arguments.file;
  const fs::path directory = (fs::absolute(arguments.directory) / "").parent_path();
  const bool is_existing = fs::exists(directory);
  if (is_existing && !(fs::is_directory(directory) && fs::is_empty(directory))) {
    co_return make_error(ErrorCode::conflict, "{:?} exists and is not an empty directory",
                         arguments.directory);
  }
  CO_ASSIGN_OR_RETURN(const api::PartDetailDocument part, co_await client.get_part(request));

  // A new directory appears with all its files. An existing one is not replaced, because it can be
  // a mount point or a working directory.
  const fs::path staging_directory = (is_existing ? directory : directory.parent_path()) /
                                     (".blobpool-export-" + api::make_idempotency_key());
  const auto remove_staging_directory = [staging_directory] {
    std::error_code ignored_error;
    fs::remove_all(staging_directory, ignored_error);
  };
  asio::signal_set signals(co_await asio::this_coro::executor, SIGINT, SIGTERM);
  signals.async_wait([=](const boost::system::error_code& error, int signal_number) {
    if (error) return;
    remove_staging_directory();
    std::ignore = std::signal(signal_number, SIG_DFL);
    std::ignore = std::raise(signal_number);
  });
  fs::create_directories(staging_directory);
  const boost::scope::scope_exit remove_at_exit(remove_staging_directory);
  CO_RETURN_IF_ERROR(co_await export_files(client, request, part, staging_directory));
  if (is_existing) {
    for (const fs::path& entry : fs::directory_iterator(staging_directory)) {
      fs::rename(entry, directory / entry.filename());
    }
  } else {
    fs::rename(staging_directory, directory);
  }

  context.print_result(
      json::value_from(part),
      fmt::format("exported {}, {}, to {}\n", format_count(part.files.size(), "file"),
                  format_size(part.bytes), escape_name(arguments.directory)));
  co_return Status();
}

using ReadFunction = Task<CommandStatus> (*)(const CommandContext&, const api::Client&,
                                             ReadArguments);

std::pair<CLI::App&, ReadArguments&> add_read_command(CommandLine& command_line,
                                                      const std::string& name,
                                                      const std::string& description,
                                                      ReadFunction function) {
  const auto arguments = std::make_shared<ReadArguments>();
  CLI::App& command = add_client_command(
      command_line, command_line.get_root(), name, description,
      [arguments, function](const CommandContext& context, const api::Client& client) {
        return function(context, client, *arguments);
      });
  const bool is_part_required = function != list_entries;
  command.add_option("table", arguments->file.table)->required(is_part_required);
  command.add_option("part", arguments->file.part)->required(is_part_required);
  command
      .add_option("--min-position", arguments->file.min_position,
                  "Wait until the member has applied the write with this position")
      ->type_name("POSITION");
  command
      .add_option("--origin", arguments->file.origin,
                  "Read the content that this member gave a conflicted part")
      ->type_name("MEMBER");
  command.add_option("--snapshot", arguments->file.snapshot, "Read this snapshot")
      ->type_name("NAME");
  return {command, *arguments};
}

}  // namespace

void add_read_commands(CommandLine& command_line) {
  add_read_command(command_line, "ls", "List tables, a table's parts, or a part's files",
                   list_entries);

  const auto [cat, cat_arguments] = add_read_command(
      command_line, "cat", "Write a file of a part to standard output", print_file);
  cat.add_option("file", cat_arguments.file.path)->required();
  add_size_option(cat, "--offset", cat_arguments.offset, "Start at this byte");
  add_size_option(cat, "--length", cat_arguments.length, "Write at most this many bytes")
      ->default_str("");

  const auto [export_command, export_arguments] = add_read_command(
      command_line, "export", "Copy a part's files to a new directory", export_part);
  export_command.add_option("directory", export_arguments.directory)->required();
}

}  // namespace blobpool::cli
