#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "blobpool/hash.h"
#include "blobpool/result.h"

namespace blobpool::emulator {

/// An object of which only the key, DIRECTORY + hexadecimal hash, and the size are stored.
struct Placeholder {
  Hash hash;
  std::uint32_t size = 0;
};

/// Placeholders in key order, at about 45 bytes each. No directory may contain another.
class PlaceholderSet {
  /// Compares hashes with each other, and with the text of a key's last component.
  struct HashOrder {
    using is_transparent = void;
    bool operator()(const Hash& left, const Hash& right) const {
      return left.get_view() < right.get_view();
    }
    bool operator()(const Hash& left, std::string_view right) const {
      return left.to_hex() < right;
    }
    bool operator()(std::string_view left, const Hash& right) const {
      return left < right.to_hex();
    }
  };

 public:
  using SizeByHash = absl::btree_map<Hash, std::uint32_t, HashOrder>;

  /// Valid until the set changes.
  class Cursor {
   public:
    Cursor(const PlaceholderSet& set, std::string_view lower_bound);

    [[nodiscard]] bool is_valid() const { return directory_ != end_; }
    [[nodiscard]] const std::string& get_key() const { return key_; }
    [[nodiscard]] std::uint32_t get_size() const { return entry_->second; }
    void advance_key();

   private:
    void load_key();

    std::map<std::string, SizeByHash, std::less<>>::const_iterator directory_;
    std::map<std::string, SizeByHash, std::less<>>::const_iterator end_;
    SizeByHash::const_iterator entry_;
    std::string key_;
  };

  /// Sorts `placeholders` into full nodes.
  static SizeByHash build_batch(std::vector<Placeholder> placeholders);
  /// Moves the entries of `batch` into the set, except those whose key is present.
  Status merge_batch(const std::string& directory, SizeByHash& batch);

  [[nodiscard]] std::optional<std::uint32_t> find_size(std::string_view key) const;
  /// Returns the size of the erased placeholder.
  std::optional<std::uint32_t> erase_key(std::string_view key);

 private:
  /// No directory is empty.
  std::map<std::string, SizeByHash, std::less<>> directories_;
};

}  // namespace blobpool::emulator
