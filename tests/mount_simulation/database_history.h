#pragma once

#include <optional>

#include "mount_simulation/recording.h"
#include "simulation/recorder.h"

namespace blobpool::simulation {

/// How far one recording has been replayed, and which states of its tables that allows.
///
/// Position 2N is the state after N statements. Position 2N + 1 is inside the next one, and has
/// states of its own only if ClickHouse publishes that statement part by part.
class DatabaseHistory {
 public:
  DatabaseHistory(Recorder& recorder, Recording recording)
      : recorder_(recorder), recording_(std::move(recording)) {}

  [[nodiscard]] const Recording& get_recording() const { return recording_; }
  /// Returns the statement that has begun last.
  [[nodiscard]] const std::string& get_statement() const {
    return recording_.statements.at(begun_count_ - 1).text;
  }
  void begin_statement();
  void acknowledge_statement() { acknowledged_count_ = begun_count_; }

  /// Checks what a new process has loaded on the writer.
  void check_writer(const DatabaseState& tables);
  /// Checks the next state that the follower shows of `table`. nullopt is an absent table.
  void check_follower(const std::string& table, const std::optional<TableState>& state);

 private:
  [[nodiscard]] std::optional<TableState> find_state(const std::string& table,
                                                     std::size_t statement_count) const;
  /// Returns the first position from `min_position` at which `table` could have `state`.
  [[nodiscard]] std::optional<std::size_t> find_position(const std::string& table,
                                                         const std::optional<TableState>& state,
                                                         std::size_t min_position) const;
  [[nodiscard]] DatabaseState get_tables(std::size_t statement_count) const;

  Recorder& recorder_;
  Recording recording_;
  std::size_t begun_count_ = 0;
  std::size_t acknowledged_count_ = 0;
  std::map<std::string, std::size_t> follower_positions_;
};

}  // namespace blobpool::simulation
