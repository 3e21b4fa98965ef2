#pragma once

#include <map>
#include <span>

#include "blobpool/catalog.h"
#include "sql_endpoint/statement.h"

namespace blobpool::sql_endpoint {

/// The rules that select a statement's writer, on one version of the catalog.
class WriterDirectory {
 public:
  WriterDirectory() = default;
  explicit WriterDirectory(std::span<const CatalogTable> tables);

  [[nodiscard]] bool is_writer(const std::string& member) const {
    return table_counts_.contains(member);
  }
  /// Whether each table of `statement` has an entry.
  [[nodiscard]] bool has_tables(const Statement& statement) const;
  /// Returns the one member that must run `statement`, or an empty name if none of its tables has a
  /// writer. Fails with `conflict` if they have several.
  [[nodiscard]] Result<std::string> find_writer(const Statement& statement) const;
  /// Sorts `members` by their claim to a new table of `database`: by their number of tables in that
  /// database, then by that in the pool, and then by name.
  [[nodiscard]] std::vector<std::string> rank_creators(std::vector<std::string> members,
                                                       const std::string& database) const;

 private:
  using Entries = std::map<std::string, CatalogTable, std::less<>>;

  /// Includes the entry of the database itself.
  [[nodiscard]] std::vector<const CatalogTable*> list_entries(const std::string& database) const;
  [[nodiscard]] const CatalogTable* find_entry(const TableName& name) const;
  [[nodiscard]] std::vector<const CatalogTable*> list_deciding_entries(
      const Statement& statement) const;

  Entries entries_;
  std::map<std::string, std::size_t> table_counts_;
};

}  // namespace blobpool::sql_endpoint
