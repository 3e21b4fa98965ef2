#include "emulator/server/data_directory.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <fstream>

#include "base/random.h"
#include "base/runtime.h"

namespace blobpool::emulator {
namespace {

namespace json = boost::json;
namespace fs = std::filesystem;

constexpr std::string_view kJournalHeader = "s3-emulator journal version 1";

std::unexpected<Error> make_system_error(std::string_view operation, const fs::path& path) {
  return make_error(ErrorCode::internal, "cannot {} path={}: {}", operation, path.string(),
                    std::generic_category().message(errno));
}

bool write_fully(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = ::write(descriptor, bytes.data(), bytes.size());
    if (size < 0) return false;
    bytes.remove_prefix(size);
  }
  return true;
}

Status write_durable_file(const fs::path& path, const ByteChain& content) {
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  if (descriptor < 0) return make_system_error("create", path);
  const absl::Cleanup close_file = [descriptor] { ::close(descriptor); };
  for (const Bytes& segment : content.get_segments()) {
    if (!write_fully(descriptor, segment.get_view())) return make_system_error("write", path);
  }
  if (::fdatasync(descriptor) != 0) return make_system_error("synchronize", path);
  return {};
}

Status synchronize_directory(const fs::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return make_system_error("open", path);
  const absl::Cleanup close_file = [descriptor] { ::close(descriptor); };
  if (::fsync(descriptor) != 0) return make_system_error("synchronize", path);
  return {};
}

std::string format_record(const std::string& bucket, const std::string& key,
                          const json::value& value) {
  return json::serialize(json::array{bucket, key, value}) + '\n';
}

// A crash can tear the last record, which was then never acknowledged.
Result<DataDirectory::Records> read_journal(const fs::path& path) {
  DataDirectory::Records records;
  std::ifstream stream(path);
  std::string line;
  if (std::getline(stream, line) && line != kJournalHeader) {
    return make_error(ErrorCode::unsupported, "path={} does not begin with {:?}", path.string(),
                      kJournalHeader);
  }
  json::parse_options options;
  options.allow_invalid_utf8 = true;  // Header values are arbitrary bytes.
  while (std::getline(stream, line) && !stream.eof()) {
    boost::system::error_code error;
    const json::value record = json::parse(line, error, {}, options);
    if (error) return make_error(ErrorCode::corrupt, "path={}: {}", path.string(), error.message());
    std::pair name{std::string(record.at(0).as_string()), std::string(record.at(1).as_string())};
    if (record.at(2).is_null()) {
      records.erase(name);
    } else {
      records.insert_or_assign(std::move(name), record.at(2));
    }
  }
  return records;
}

}  // namespace

DataFile::~DataFile() {
  const std::scoped_lock lock(directory_.pending_mutex_);
  directory_.unused_files_.push_back(std::move(name_));
}

Result<Bytes> DataFile::map_content() const {
  const fs::path path = directory_.get_file_path(name_);
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return make_system_error("open", path);
  const absl::Cleanup close_file = [descriptor] { ::close(descriptor); };
  void* address = ::mmap(nullptr, size_, PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return make_system_error("map", path);
  std::shared_ptr<void> owner(address, [size = size_](void* mapping) { ::munmap(mapping, size); });
  return Bytes(std::move(owner), {static_cast<const char*>(address), size_});
}

DataDirectory::~DataDirectory() {
  threads_.join();
  ::close(files_descriptor_);
  ::close(journal_descriptor_);
}

Result<DataDirectory::Records> DataDirectory::load_records() {
  const fs::path journal_path = path_ / "journal";
  const fs::path new_path = path_ / "journal.new";
  fs::create_directories(path_ / "files");
  files_descriptor_ = ::open((path_ / "files").c_str(), O_RDONLY | O_CLOEXEC);
  if (::flock(files_descriptor_, LOCK_EX | LOCK_NB) != 0) return make_system_error("lock", path_);

  ASSIGN_OR_RETURN(Records records, read_journal(journal_path));
  std::string text = fmt::format("{}\n", kJournalHeader);
  for (const auto& [name, value] : records) text += format_record(name.first, name.second, value);
  RETURN_IF_ERROR(write_durable_file(new_path, Bytes(std::move(text))));
  fs::rename(new_path, journal_path);
  RETURN_IF_ERROR(synchronize_directory(path_));
  RETURN_IF_ERROR(synchronize_directory(path_ / ".."));
  journal_descriptor_ = ::open(journal_path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC);
  if (journal_descriptor_ < 0) return make_system_error("open", journal_path);
  return records;
}

void DataDirectory::remove_unreferenced_files(
    const std::function<bool(const std::string&)>& is_referenced) {
  for (const fs::directory_entry& entry : fs::directory_iterator(path_ / "files")) {
    if (!is_referenced(entry.path().filename())) fs::remove(entry.path());
  }
}

Task<Result<std::shared_ptr<const DataFile>>> DataDirectory::write_file(ByteChain content) {
  SystemRandomGenerator random;
  const auto file = std::make_shared<const DataFile>(
      *this, fmt::format("{:016x}{:016x}", random.generate_bits(), random.generate_bits()),
      content.size());
  const auto write_content = [&]() -> Task<Status> {
    co_return write_durable_file(get_file_path(file->get_name()), content);
  };
  CO_RETURN_IF_ERROR(co_await run_on(threads_.get_executor(), write_content()));
  co_return file;
}

void DataDirectory::append_record(const std::string& bucket, const std::string& key,
                                  const json::value& value) {
  const std::string record = format_record(bucket, key, value);
  const std::scoped_lock lock(pending_mutex_);
  pending_records_ += record;
  ++appended_count_;
}

Task<> DataDirectory::flush_journal() {
  const std::uint64_t required_count = appended_count_;
  if (durable_count_ >= required_count) co_return;
  const auto write_records = [&]() -> Task<> { co_return write_pending_records(required_count); };
  co_await run_on(threads_.get_executor(), write_records());
}

void DataDirectory::write_pending_records(std::uint64_t required_count) {
  std::unique_lock flush_lock(flush_mutex_);
  if (durable_count_ >= required_count) return;
  std::unique_lock pending_lock(pending_mutex_);
  const std::string records = std::exchange(pending_records_, {});
  const std::vector<std::string> unused_files = std::exchange(unused_files_, {});
  const std::uint64_t record_count = appended_count_;
  pending_lock.unlock();

  // The directory entries of files precede the records that name them. Memory already holds these
  // writes, so after a failure the process must end before it answers from that state.
  BLOBPOOL_ASSERT(::fsync(files_descriptor_) == 0);
  BLOBPOOL_ASSERT(write_fully(journal_descriptor_, records) &&
                  ::fdatasync(journal_descriptor_) == 0);
  durable_count_ = record_count;
  flush_lock.unlock();
  for (const std::string& name : unused_files) ::unlinkat(files_descriptor_, name.c_str(), 0);
}

}  // namespace blobpool::emulator
