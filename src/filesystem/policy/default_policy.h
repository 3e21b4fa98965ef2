#pragma once

#include "filesystem/policy/policy.h"
#include "format/private_table.h"

namespace blobpool::filesystem {

/// The table that a directory of the mount's root shows.
std::string get_table_name(std::string_view directory_name);
std::string get_directory_name(std::string_view table);

/// The path TABLE/NAME is the ref NAME of table TABLE, where NAME may have several components.
class DefaultPolicy final : public Policy {
 public:
  explicit DefaultPolicy(const std::string& private_table) : private_table_(private_table) {}

  [[nodiscard]] std::optional<RefLocation> locate_ref(const Node& ref_root) const override;
  [[nodiscard]] std::optional<std::string> find_table(const Node& directory, std::string_view name,
                                                      const Node* node) const override;
  std::optional<RefPath> find_ref_path(const VisibleChange& change) override;
  [[nodiscard]] DirectoryRole get_directory_role(const Path& path) const override;

  [[nodiscard]] StoreCheck get_store_check(const Node& /*directory*/, std::string_view /*name*/,
                                           const Node* moved_node,
                                           ThreadId /*thread*/) const override {
    return {.is_refused_in_outage = moved_node != nullptr};
  }

 private:
  const std::string& private_table_;
};

}  // namespace blobpool::filesystem
