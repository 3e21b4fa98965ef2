#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <boost/json/value.hpp>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "blobpool/bytes.h"

namespace blobpool::emulator {

class DataDirectory;

/// An immutable file. It is deleted by the first journal flush after its destruction.
class DataFile {
 public:
  DataFile(DataDirectory& directory, std::string name, std::uint64_t size)
      : directory_(directory), name_(std::move(name)), size_(size) {}
  DataFile(const DataFile&) = delete;
  DataFile& operator=(const DataFile&) = delete;
  ~DataFile();

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  /// The mapping stays valid after the file is deleted.
  [[nodiscard]] Result<Bytes> map_content() const;

 private:
  DataDirectory& directory_;
  std::string name_;
  std::uint64_t size_;
};

/// Disk storage: one file per upload, and a journal of JSON lines [bucket, key, value], where a
/// null value is a delete. It must outlive its files. Thread-safe once it is loaded.
class DataDirectory {
 public:
  using Records = std::map<std::pair<std::string, std::string>, boost::json::value>;

  explicit DataDirectory(std::filesystem::path path) : path_(std::move(path)) {}
  DataDirectory(const DataDirectory&) = delete;
  DataDirectory& operator=(const DataDirectory&) = delete;
  ~DataDirectory();

  /// Locks the directory, compacts the journal, and returns the newest value of each key.
  Result<Records> load_records();
  /// Ends the loading: deletes the files for which `is_referenced` is false.
  void remove_unreferenced_files(const std::function<bool(const std::string&)>& is_referenced);

  /// The file's content is durable on return.
  Task<Result<std::shared_ptr<const DataFile>>> write_file(ByteChain content);
  void append_record(const std::string& bucket, const std::string& key,
                     const boost::json::value& value);
  /// Returns once every appended record is durable. Concurrent calls share one fsync.
  Task<> flush_journal();

 private:
  friend class DataFile;

  /// Enough threads to overlap the fsyncs of concurrent uploads.
  static constexpr std::size_t kThreadCount = 32;

  [[nodiscard]] std::filesystem::path get_file_path(const std::string& name) const {
    return path_ / "files" / name;
  }
  void write_pending_records(std::uint64_t required_count);

  std::filesystem::path path_;
  int files_descriptor_ = -1;
  int journal_descriptor_ = -1;
  std::mutex pending_mutex_;
  std::string pending_records_;
  std::vector<std::string> unused_files_;
  std::atomic<std::uint64_t> appended_count_ = 0;
  std::mutex flush_mutex_;
  std::atomic<std::uint64_t> durable_count_ = 0;
  asio::thread_pool threads_{kThreadCount};
};

}  // namespace blobpool::emulator
