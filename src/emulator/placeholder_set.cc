#include "emulator/placeholder_set.h"

#include "base/errors.h"
#include "emulator/request.h"

namespace blobpool::emulator {
namespace {

std::optional<Hash> parse_key_hash(std::string_view key) {
  return Hash::parse_hex(key.substr(get_key_directory(key).size()));
}

}  // namespace

PlaceholderSet::Cursor::Cursor(const PlaceholderSet& set, std::string_view lower_bound)
    : directory_(set.directories_.upper_bound(lower_bound)), end_(set.directories_.end()) {
  if (directory_ != set.directories_.begin() &&
      lower_bound.starts_with(std::prev(directory_)->first)) {
    --directory_;
    entry_ = directory_->second.lower_bound(lower_bound.substr(directory_->first.size()));
  } else if (is_valid()) {
    entry_ = directory_->second.begin();
  }
  if (is_valid()) load_key();
}

void PlaceholderSet::Cursor::advance_key() {
  ++entry_;
  load_key();
}

void PlaceholderSet::Cursor::load_key() {
  if (entry_ == directory_->second.end()) {
    if (++directory_ == end_) return;
    entry_ = directory_->second.begin();
  }
  key_.assign(directory_->first).append(entry_->first.to_hex());
}

PlaceholderSet::SizeByHash PlaceholderSet::build_batch(std::vector<Placeholder> placeholders) {
  std::ranges::sort(placeholders, HashOrder(), &Placeholder::hash);
  SizeByHash batch;
  for (const Placeholder& entry : placeholders)
    batch.try_emplace(batch.end(), entry.hash, entry.size);
  return batch;
}

Status PlaceholderSet::merge_batch(const std::string& directory, SizeByHash& batch) {
  if (batch.empty()) return {};
  if (const auto existing = directories_.find(directory); existing != directories_.end()) {
    SizeByHash duplicates;
    for (const auto& entry : batch) {
      if (!existing->second.insert(entry).second) duplicates.insert(entry);
    }
    batch = std::move(duplicates);
    return {};
  }
  const auto next = directories_.lower_bound(directory);
  if (!directory.ends_with('/') ||
      (next != directories_.end() && next->first.starts_with(directory)) ||
      (next != directories_.begin() && directory.starts_with(std::prev(next)->first))) {
    return make_error(ErrorCode::invalid_argument,
                      "directory={} must end with \"/\", and must not be nested with another",
                      directory);
  }
  directories_.emplace(directory, std::exchange(batch, {}));
  return {};
}

std::optional<std::uint32_t> PlaceholderSet::find_size(std::string_view key) const {
  const auto directory = directories_.find(get_key_directory(key));
  if (directory == directories_.end()) return std::nullopt;
  const std::optional<Hash> hash = parse_key_hash(key);
  const auto entry = hash ? directory->second.find(*hash) : directory->second.end();
  return entry == directory->second.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<std::uint32_t> PlaceholderSet::erase_key(std::string_view key) {
  const std::optional<std::uint32_t> size = find_size(key);
  if (!size) return std::nullopt;
  const auto directory = directories_.find(get_key_directory(key));
  directory->second.erase(parse_key_hash(key).value_or(Hash()));
  if (directory->second.empty()) directories_.erase(directory);
  return size;
}

}  // namespace blobpool::emulator
