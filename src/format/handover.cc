#include "format/handover.h"

#include <fnmatch.h>

#include <algorithm>
#include <utility>

#include "base/hashing.h"
#include "format/handover.pb.h"
#include "format/private_table.h"
#include "format/proto_conversion.h"

namespace blobpool {

bool matches_table_pattern(const std::string& pattern, const std::string& table) {
  return pattern == "*" || pattern == table || fnmatch(pattern.c_str(), table.c_str(), 0) == 0;
}

bool Handover::covers_table(const std::string& table) const {
  return !is_hidden_table(table) && !table.starts_with(kPrivateTablePrefix) &&
         matches_table_pattern(table_pattern, table) &&
         !std::ranges::binary_search(excluded_tables, compute_checksum(table));
}

void write_message(const Handover& handover, proto::Handover& message) {
  message.set_term(handover.term);
  message.set_old_writer(handover.old_writer);
  message.set_new_writer(handover.new_writer);
  message.set_table_pattern(handover.table_pattern);
  message.mutable_excluded_tables()->Assign(handover.excluded_tables.begin(),
                                            handover.excluded_tables.end());
  message.set_old_namespace_id(std::to_underlying(handover.old_namespace_id));
  message.set_sequence(handover.sequence);
  message.set_accepted_sequence(handover.accepted_sequence);
  message.set_new_namespace_id(std::to_underlying(handover.new_namespace_id));
  message.set_first_superseded_term(handover.first_superseded_term);
  message.set_last_superseded_term(handover.last_superseded_term);
  message.mutable_shared_tables()->Assign(handover.shared_tables.begin(),
                                          handover.shared_tables.end());
  message.mutable_returned_tables()->Assign(handover.returned_tables.begin(),
                                            handover.returned_tables.end());
}

Handover read_message(const proto::Handover& message) {
  return {.term = message.term(),
          .old_writer = message.old_writer(),
          .new_writer = message.new_writer(),
          .table_pattern = message.table_pattern(),
          .excluded_tables = {message.excluded_tables().begin(), message.excluded_tables().end()},
          .old_namespace_id = NamespaceId{message.old_namespace_id()},
          .sequence = message.sequence(),
          .accepted_sequence = message.accepted_sequence(),
          .new_namespace_id = NamespaceId{message.new_namespace_id()},
          .first_superseded_term = message.first_superseded_term(),
          .last_superseded_term = message.last_superseded_term(),
          .shared_tables = {std::from_range, message.shared_tables()},
          .returned_tables = {std::from_range, message.returned_tables()}};
}

// Static instead of in an unnamed namespace, which argument-dependent lookup does not search.
static void write_message(const FollowRule& rule, proto::FollowRule& message) {
  message.set_member(rule.member);
  message.set_table_pattern(rule.table_pattern);
}

static FollowRule read_message(const proto::FollowRule& message) {
  return {message.member(), message.table_pattern()};
}

void write_message(const StoredFollowRules& rules, proto::StoredFollowRules& message) {
  write_messages(rules.current, *message.mutable_current());
  write_messages(rules.configured, *message.mutable_configured());
}

StoredFollowRules read_message(const proto::StoredFollowRules& message) {
  return {read_messages<FollowRule>(message.current(), read_message),
          read_messages<FollowRule>(message.configured(), read_message)};
}

}  // namespace blobpool
