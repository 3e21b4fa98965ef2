#include "clickhouse/database_upgrade.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "clickhouse/disk/ref_names.h"
#include "clickhouse/sql/classifier.h"

namespace blobpool::clickhouse {
namespace {

using Path = std::filesystem::path;

constexpr std::string_view kDefaultDisk = "'default'";

std::unexpected<Error> make_file_error(std::string_view action, const Path& path,
                                       std::error_code error = {errno, std::generic_category()}) {
  return make_error(ErrorCode::invalid_argument, "cannot {} path={:?}: {}", action, path.string(),
                    error.message());
}

Result<std::vector<Path>> list_files(const Path& directory) {
  std::vector<Path> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != std::default_sentinel;
       entry.increment(error)) {
    // The second is the flag of DETACH PERMANENTLY.
    if (entry->path().extension() == ".sql" || entry->path().extension() == ".detached")
      files.push_back(entry->path());
  }
  if (error) return make_file_error("list", directory, error);
  std::ranges::sort(files);
  return files;
}

Result<std::string> read_text(const Path& path) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (error) return make_file_error("read", path, error);
  std::string text(size, '\0');
  if (!std::ifstream(path).read(text.data(), std::ssize(text)))
    return make_file_error("read", path);
  return text;
}

/// The mount checks a definition in its rename, which returns once the file is durable.
Status write_text(const Path& path, std::string_view text) {
  const Path temporary_path = path.string() + ".tmp";
  std::ofstream file(temporary_path);
  file << text;
  file.close();
  if (file && std::rename(temporary_path.c_str(), path.c_str()) == 0) return {};
  const std::error_code error(errno, std::generic_category());
  std::ignore = std::remove(temporary_path.c_str());
  if (error != std::errc::operation_not_permitted) return make_file_error("write", path, error);
  return make_error(ErrorCode::conflict,
                    "the mount has refused definition={}, and the member's log has the reason; "
                    "start ClickHouse, and drop that view",
                    unescape_file_name(path.filename().string()));
}

Status copy_definitions(const std::vector<Path>& files, const Path& directory) {
  std::error_code error;
  // An interrupted run can have left the copy of a table that has been dropped since.
  std::filesystem::remove_all(directory, error);
  if (!error) std::filesystem::create_directories(directory, error);
  if (error) return make_file_error("create", directory, error);
  for (const Path& file : files) {
    ASSIGN_OR_RETURN(const std::string text, read_text(file));
    RETURN_IF_ERROR(write_text(directory / file.filename(), text));
  }
  return {};
}

/// `syntax` is that of `text`, which is the content of `definition`.
Status upgrade_database(const Path& definition, const std::string& text,
                        const DefinitionSyntax& syntax, const Path& clickhouse_path) {
  const std::optional<std::string_view> disk = syntax.find_setting("disk");
  if (syntax.engine != "Atomic" || disk != kDefaultDisk) {
    return make_error(ErrorCode::unsupported,
                      "only an Atomic database with disk = 'default' can be upgraded; replace it "
                      "with one that has ENGINE = Atomic SETTINGS disk = '{}'",
                      kLocalDiskName);
  }
  const Path relative_path = Path("store") / syntax.uuid.substr(0, 3) / syntax.uuid;
  const Result<std::vector<Path>> files = list_files(clickhouse_path / relative_path);
  if (!files) {
    return make_error(ErrorCode::not_found,
                      "{}; correct --clickhouse-path, or drop the database if it has no table",
                      files.error().message);
  }
  const Path directory = definition.parent_path().parent_path() / kLocalDiskName / relative_path;
  std::error_code ignored;
  if (const Status status = copy_definitions(*files, directory); !status) {
    std::filesystem::remove_all(directory, ignored);
    return status;
  }
  RETURN_IF_ERROR(write_text(
      definition,
      auto(text).replace(disk->data() - text.data(), disk->size(), quote_string(kLocalDiskName))));
  std::filesystem::remove_all(clickhouse_path / relative_path, ignored);
  return {};
}

}  // namespace

Result<DatabaseUpgrade> upgrade_local_databases(const Path& mount_directory,
                                                const Path& clickhouse_path) {
  // A running ClickHouse holds this lock, and a clean shutdown removes the file.
  const Path status_path = clickhouse_path / "status";
  const FileDescriptor status_file(::open(status_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (status_file.get() < 0 && errno != ENOENT) return make_file_error("open", status_path);
  if (status_file.get() >= 0 && ::flock(status_file.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::conflict, "ClickHouse is running on path={:?}; stop it first",
                      clickhouse_path.string());
  }
  const Path disk_directory = mount_directory / kClickHouseDisk;
  RETURN_IF_ERROR(list_files(disk_directory));
  DatabaseUpgrade upgrade;
  std::error_code error;
  if (!std::filesystem::exists(disk_directory / "metadata", error) && !error) return upgrade;
  ASSIGN_OR_RETURN(const auto definitions, list_files(disk_directory / "metadata"));
  for (const Path& definition : definitions) {
    const std::string database = unescape_file_name(definition.stem().string());
    ASSIGN_OR_RETURN(const std::string text, read_text(definition));
    const Result<DefinitionSyntax> syntax = DefinitionSyntax::parse(text);
    if (!syntax || !bypasses_mount(*syntax) || is_system_database(database)) continue;
    if (const Status status = upgrade_database(definition, text, *syntax, clickhouse_path)) {
      upgrade.upgraded_databases.push_back(database);
    } else {
      upgrade.errors[database] = status.error().message;
    }
  }
  return upgrade;
}

}  // namespace blobpool::clickhouse
