#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "base/runtime.h"
#include "base/state_codec.h"
#include "filesystem/journal/journal_file.h"

namespace blobpool::filesystem {

class Journal;
struct UploadContext;

/// Encodes a shared pointer as the ID of a record of its own. shared_objects.cc has their types.
struct JournalWriter : StateWriter {
  template <typename T>
  void write_pointer(const std::shared_ptr<T>& pointer);

  Journal& journal;
};

struct JournalReader : StateReader {
  template <typename T>
  void read_pointer(std::shared_ptr<T>& pointer);

  Journal& journal;
};

/// The records of one component. Most use JournaledMap or Journaled.
class JournalSection {
 public:
  /// `name` is unique.
  JournalSection(Journal& journal, std::string_view name);
  JournalSection(const JournalSection&) = delete;
  JournalSection& operator=(const JournalSection&) = delete;
  virtual ~JournalSection();

  /// Calls write_record() or erase_record() for all that has changed since the previous call.
  virtual void write_changes() = 0;
  virtual void mark_all_changed() = 0;

 protected:
  /// Makes the next flush call write_changes().
  void request_flush();
  void write_record(const auto& key, const auto& value);
  void erase_record(const auto& key);

 private:
  friend class Journal;

  Journal& journal_;
  std::string_view name_;
  /// Of its keys.
  std::string prefix_;
  bool is_flush_requested_ = false;
};

/// A copy of all that a mount knows and the pool does not, from which the next process continues.
/// It needs no disk, because the end of the machine ends the mount's clients too.
///
/// The state must be consistent whenever a task is suspended. Flush it before anything outside the
/// process can depend on it: a reply, a commit, or the removal of a file. Not thread-safe.
class Journal {
 public:
  using ObjectId = std::uint64_t;
  using ObjectEncoder = void (*)(JournalWriter&, const void*);
  using RecordList = std::vector<std::pair<std::string_view, std::string_view>>;
  struct SavedObject {
    ObjectId id = 0;
    std::string_view record;
    std::shared_ptr<const void> object;
    bool is_kept = false;
  };

  static Result<std::unique_ptr<Journal>> create(Runtime& runtime);
  /// Reads the journal of a previous process. Fails if that is damaged, or has another layout.
  static Result<std::unique_ptr<Journal>> open(Runtime& runtime, int file);
  Journal(Runtime& runtime, std::unique_ptr<JournalFile> file)
      : runtime_(runtime), file_(std::move(file)) {}

  [[nodiscard]] const JournalFile& get_file() const { return *file_; }
  /// The time in flushes and compactions.
  [[nodiscard]] Duration get_busy_time() const { return busy_time_; }
  /// Whether it has the state of a previous process.
  [[nodiscard]] bool is_resumed() const { return is_resumed_; }
  /// Returns the keys and values that the previous process has left in a section.
  template <typename Key, typename Value>
  auto list_saved_records(std::string_view section_name);
  /// Call it before the first flush, once the sections with shared pointers have been read.
  void release_saved_objects();
  /// Call it once every section has been read. Compaction then begins.
  void release_saved_records();

  /// Appends all changes as one transaction.
  void flush();
  /// Flushes for the last time. The next process does not see what the shutdown of this one
  /// changes.
  void freeze();
  /// Call it when the target of a journaled shared pointer changes.
  void mark_changed(const void* object);
  /// Flushes, and returns the name of a section that had not reported a change. For tests.
  std::optional<std::string_view> find_unreported_change();

  // For shared_objects.cc. `kind` identifies the type.
  static constexpr char kHandleKind = 'h';
  ObjectId add_object(const std::shared_ptr<const void>& object, char kind, ObjectEncoder encoder);
  std::vector<SavedObject*> list_saved_objects(char kind);
  SavedObject& get_saved_object(ObjectId id);
  /// release_saved_objects() erases the records of the other saved objects.
  void keep_object(SavedObject& saved, ObjectEncoder encoder);
  UploadContext* uploads = nullptr;

 private:
  friend class JournalSection;
  struct Object {
    ObjectId id = 0;
    ObjectEncoder encoder = nullptr;
    std::weak_ptr<const void> pointer;
  };

  [[nodiscard]] std::span<const RecordList::value_type> find_saved_records(
      std::string_view section_name) const;
  /// Appends a record with `key_`, and `value_` if `has_value`.
  void add_record(bool has_value);
  void add_object_record(ObjectId id, bool has_value);
  void erase_expired_objects(std::size_t check_count);
  Task<> compact_file();

  Runtime& runtime_;
  std::unique_ptr<JournalFile> file_;
  Duration busy_time_{};
  bool is_resumed_ = false;
  bool is_frozen_ = false;
  bool is_compacting_ = false;
  std::vector<JournalSection*> sections_;
  std::vector<JournalSection*> changed_sections_;
  JournalWriter key_{{}, *this};
  JournalWriter value_{{}, *this};
  std::string transaction_;

  absl::flat_hash_map<const void*, Object> objects_;
  /// The keys of `objects_`, in the order in which they are checked for expiry. The pointer saves a
  /// lookup.
  std::deque<std::pair<const void*, std::weak_ptr<const void>>> object_queue_;
  std::size_t new_object_count_ = 0;
  std::vector<const void*> changed_objects_;
  ObjectId last_object_id_ = 0;

  // The rest is what the previous process has left.
  std::vector<std::shared_ptr<char>> mappings_;
  /// By the prefix of their section.
  std::map<std::string_view, RecordList> saved_records_;
  /// Sorted by ID.
  std::vector<SavedObject> saved_objects_;
};

template <typename Key, typename Value>
auto Journal::list_saved_records(std::string_view section_name) {
  return find_saved_records(section_name) | std::views::transform([this](const auto& record) {
           return std::pair(read_state<Key>(JournalReader{{record.first}, *this}),
                            read_state<Value>(JournalReader{{record.second}, *this}));
         });
}

void JournalSection::write_record(const auto& key, const auto& value) {
  journal_.key_.bytes = prefix_;
  write_state(journal_.key_, key);
  write_state(journal_.value_, value);
  journal_.add_record(/*has_value=*/true);
}

void JournalSection::erase_record(const auto& key) {
  journal_.key_.bytes = prefix_;
  write_state(journal_.key_, key);
  journal_.add_record(/*has_value=*/false);
}

}  // namespace blobpool::filesystem
