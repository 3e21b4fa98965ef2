#include "filesystem/journal/journal.h"

#include <fcntl.h>

#include "base/hashing.h"
#include "base/log.h"

namespace blobpool::filesystem {
namespace {

// Increment it when records change their meaning, but not their types.
constexpr std::uint64_t kVersion = 2;
constexpr std::size_t kPrefixSize = 4;
constexpr std::string_view kObjectPrefix = "objs";
// The remainder of an ID by this is the object's kind.
constexpr Journal::ObjectId kObjectIdStep = 128;

std::uint64_t get_layout() { return get_state_layout() + kVersion; }

std::string make_prefix(std::string_view section_name) {
  return std::string(compute_hash(section_name).get_view().substr(0, kPrefixSize));
}

}  // namespace

JournalSection::JournalSection(Journal& journal, std::string_view name)
    : journal_(journal), name_(name), prefix_(make_prefix(name)) {
  BLOBPOOL_ASSERT(!std::ranges::contains(journal.sections_, prefix_, &JournalSection::prefix_));
  journal.sections_.push_back(this);
}

JournalSection::~JournalSection() {
  std::erase(journal_.sections_, this);
  std::erase(journal_.changed_sections_, this);
}

void JournalSection::request_flush() {
  if (!std::exchange(is_flush_requested_, true)) journal_.changed_sections_.push_back(this);
}

Result<std::unique_ptr<Journal>> Journal::create(Runtime& runtime) {
  ASSIGN_OR_RETURN(auto file, JournalFile::create(get_layout()));
  return std::make_unique<Journal>(runtime, std::move(file));
}

Result<std::unique_ptr<Journal>> Journal::open(Runtime& runtime, int file) {
  ASSIGN_OR_RETURN(
      auto opened_file,
      JournalFile::open(FileDescriptor(::fcntl(file, F_DUPFD_CLOEXEC, 0)), get_layout()));
  ASSIGN_OR_RETURN(const JournalFile::Content content, opened_file->read_content());
  auto journal = std::make_unique<Journal>(runtime, std::move(opened_file));
  journal->is_resumed_ = true;
  journal->mappings_ = content.mappings;
  journal->saved_objects_.reserve(content.records.size());
  for (const auto& [prefixed_key, value] : content.records) {
    const std::string_view key = prefixed_key.substr(kPrefixSize);
    if (prefixed_key.starts_with(kObjectPrefix)) {
      const auto id = decode_state<ObjectId>(key);
      journal->saved_objects_.push_back({id, value});
      journal->last_object_id_ = std::max(journal->last_object_id_, id - (id % kObjectIdStep));
    } else {
      journal->saved_records_[prefixed_key.substr(0, kPrefixSize)].emplace_back(key, value);
    }
  }
  std::ranges::sort(journal->saved_objects_, {}, &SavedObject::id);
  journal->objects_.reserve(journal->saved_objects_.size());
  return journal;
}

std::span<const Journal::RecordList::value_type> Journal::find_saved_records(
    std::string_view section_name) const {
  const auto records = saved_records_.find(make_prefix(section_name));
  if (records == saved_records_.end()) return {};
  return records->second;
}

void Journal::release_saved_records() {
  saved_records_.clear();
  mappings_.clear();
}

void Journal::release_saved_objects() {
  for (const SavedObject& saved : std::exchange(saved_objects_, {})) {
    if (!saved.is_kept) add_object_record(saved.id, /*has_value=*/false);
  }
}

void Journal::freeze() {
  flush();
  is_frozen_ = true;
}

void Journal::flush() {
  if (is_frozen_ || runtime_.is_stopped()) return;
  if (changed_sections_.empty() && changed_objects_.empty()) return;
  BLOBPOOL_ASSERT(saved_objects_.empty());
  const TimePoint start_time = runtime_.get_time();
  while (!changed_sections_.empty()) {
    JournalSection& section = *changed_sections_.back();
    changed_sections_.pop_back();
    section.is_flush_requested_ = false;
    section.write_changes();
  }
  while (!changed_objects_.empty()) {
    const Object object = objects_.at(changed_objects_.back());
    changed_objects_.pop_back();
    if (const auto pointer = object.pointer.lock()) {
      object.encoder(value_, pointer.get());
      new_object_count_ += value_.bytes.size() / kKiB;
      add_object_record(object.id, /*has_value=*/true);
    } else if (object.id % kObjectIdStep == kHandleKind) {
      // The next process validates every saved handle, even if no record refers to it.
      add_object_record(object.id, /*has_value=*/false);
    }
  }
  // At most half of the objects then have expired. A large record counts as several.
  erase_expired_objects(2 * std::exchange(new_object_count_, 0));
  file_->append_transaction(transaction_);
  transaction_.clear();
  if (transaction_.capacity() > kMiB) transaction_.shrink_to_fit();
  busy_time_ += runtime_.get_time() - start_time;
  if (!is_compacting_ && mappings_.empty() && file_->needs_compaction()) {
    is_compacting_ = true;
    runtime_.spawn(compact_file());
  }
}

Task<> Journal::compact_file() {
  const TimePoint start_time = runtime_.get_time();
  const Status status = co_await runtime_.offload([this] { return file_->compact(); });
  busy_time_ += runtime_.get_time() - start_time;
  // The next process would refuse it too, and the log would grow without a bound until then.
  if (!status) log_event(LogLevel::error, "mount_journal_damaged", "{}", status.error());
  BLOBPOOL_ASSERT(status);
  is_compacting_ = false;
}

void Journal::add_record(bool has_value) {
  add_journal_record(transaction_, key_.bytes,
                     has_value ? std::optional<std::string_view>(value_.bytes) : std::nullopt);
  value_.bytes.clear();
}

void Journal::add_object_record(ObjectId id, bool has_value) {
  StateWriter key{std::string(kObjectPrefix)};
  key.write_number(id);
  add_journal_record(transaction_, key.bytes,
                     has_value ? std::optional<std::string_view>(value_.bytes) : std::nullopt);
  if (has_value) value_.bytes.clear();
}

void Journal::mark_changed(const void* object) {
  if (objects_.contains(object)) changed_objects_.push_back(object);
}

Journal::ObjectId Journal::add_object(const std::shared_ptr<const void>& object, char kind,
                                      ObjectEncoder encoder) {
  const auto [entry, is_new] = objects_.try_emplace(object.get());
  if (!entry->second.pointer.expired()) return entry->second.id;
  is_new ? object_queue_.push_back({object.get(), object})
         : add_object_record(entry->second.id, /*has_value=*/false);
  ++new_object_count_;
  last_object_id_ += kObjectIdStep;
  entry->second = {last_object_id_ + kind, encoder, object};
  changed_objects_.push_back(object.get());
  return entry->second.id;
}

void Journal::erase_expired_objects(std::size_t check_count) {
  for (check_count = std::min(check_count, object_queue_.size()); check_count > 0; --check_count) {
    auto [address, pointer] = std::move(object_queue_.front());
    object_queue_.pop_front();
    if (!pointer.expired()) {
      object_queue_.emplace_back(address, std::move(pointer));
      continue;
    }
    // Another object can have the address by now.
    const auto entry = objects_.find(address);
    if (entry->second.pointer.expired()) {
      add_object_record(entry->second.id, /*has_value=*/false);
      objects_.erase(entry);
    } else {
      object_queue_.emplace_back(entry->first, entry->second.pointer);
    }
  }
}

std::vector<Journal::SavedObject*> Journal::list_saved_objects(char kind) {
  std::vector<SavedObject*> objects;
  for (SavedObject& saved : saved_objects_) {
    if (static_cast<char>(saved.id % kObjectIdStep) == kind) objects.push_back(&saved);
  }
  return objects;
}

Journal::SavedObject& Journal::get_saved_object(ObjectId id) {
  const auto saved = std::ranges::lower_bound(saved_objects_, id, {}, &SavedObject::id);
  BLOBPOOL_ASSERT(saved != saved_objects_.end() && saved->id == id);
  return *saved;
}

void Journal::keep_object(SavedObject& saved, ObjectEncoder encoder) {
  if (std::exchange(saved.is_kept, true)) return;
  BLOBPOOL_ASSERT(objects_.try_emplace(saved.object.get(), saved.id, encoder, saved.object).second);
  object_queue_.emplace_back(saved.object.get(), saved.object);
}

std::optional<std::string_view> Journal::find_unreported_change() {
  const auto read_records = [this] {
    flush();
    const JournalFile::Content content = file_->read_content().value();
    return std::map<std::string, std::string>(content.records.begin(), content.records.end());
  };
  flush();
  erase_expired_objects(object_queue_.size());
  file_->append_transaction(std::exchange(transaction_, {}));
  const auto reported = read_records();
  for (JournalSection* section : sections_) section->mark_all_changed();
  // The feed reports the changes of handles at its next checkpoint.
  for (const void* object : object_queue_ | std::views::keys) {
    if (objects_.at(object).id % kObjectIdStep != kHandleKind) changed_objects_.push_back(object);
  }
  const auto actual = read_records();
  const auto [left, right] = std::ranges::mismatch(reported, actual);
  if (left == reported.end() && right == actual.end()) return std::nullopt;
  const std::string key = left == reported.end()  ? right->first
                          : right == actual.end() ? left->first
                                                  : std::min(left->first, right->first);
  const auto section =
      std::ranges::find(sections_, key.substr(0, kPrefixSize), &JournalSection::prefix_);
  return section == sections_.end() ? "shared_objects" : (*section)->name_;
}

}  // namespace blobpool::filesystem
