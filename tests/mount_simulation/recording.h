#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

// What record_calls.py has recorded of a real ClickHouse.

namespace blobpool::simulation {

/// CREATE OR REPLACE is a CREATE under such a name, an EXCHANGE and a DROP. No recorded state has
/// it.
inline constexpr std::string_view kTemporaryTablePrefix = "_tmp_replace_";

/// The values of the column `id`.
using Rows = std::multiset<std::uint64_t>;

struct TableState {
  /// The column list of the definition.
  std::string columns;
  Rows rows;

  friend bool operator==(const TableState&, const TableState&) = default;
};

using DatabaseState = std::map<std::string, TableState>;

struct RecordedStatement {
  std::string text;
  /// After the statement.
  DatabaseState tables;
};

/// A system call, or the arrival or reply of a statement.
struct RecordedEvent {
  std::string operation;
  std::int64_t thread = 0;
  std::vector<std::string> paths;
  int descriptor = 0;
  std::set<std::string> flags;
  std::string data;
};

struct Recording {
  std::string database;
  std::vector<RecordedStatement> statements;
  std::vector<RecordedEvent> events;

  /// Returns a copy whose database name and UUIDs differ from those of every other `number`.
  [[nodiscard]] Recording make_instance(std::size_t number) const;
};

std::vector<Recording> load_recordings();

/// Returns TableState::columns for a formatted ATTACH TABLE statement.
std::string extract_columns(std::string_view definition);

}  // namespace blobpool::simulation
