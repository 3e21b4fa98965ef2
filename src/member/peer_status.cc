#include "member/peer_status.h"

#include <boost/describe.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>

namespace blobpool {

BOOST_DESCRIBE_STRUCT(Error, (), (code, message))
BOOST_DESCRIBE_STRUCT(HealthProblem, (), (severity, kind, message))
BOOST_DESCRIBE_STRUCT(FollowRule, (), (member, table_pattern))
BOOST_DESCRIBE_STRUCT(StoreHealthStatus, (), (state, state_age, last_error))
BOOST_DESCRIBE_STRUCT(OperationCounts, (), (put_count, get_count, list_count, delete_count))
BOOST_DESCRIBE_STRUCT(StoreStatistics, (), (operations, health))
BOOST_DESCRIBE_STRUCT(NamespaceStatistics, (), (lease_margin))
BOOST_DESCRIBE_STRUCT(FollowStatistics, (), (source, lag, is_peer_connected))
BOOST_DESCRIBE_STRUCT(ReplicationStatistics, (), (sources, uncommitted_relink_age))
BOOST_DESCRIBE_STRUCT(MemberStatistics, (), (store, refs, replication))
BOOST_DESCRIBE_STRUCT(MemberStatus, (),
                      (name, state, epoch, generation, lease_lapse_count, table_count, part_count,
                       byte_count, is_gc_leader, follow_rules, unknown_sources,
                       conflicted_part_count, conflicted_tables, mount_error, has_failed,
                       statistics, void_snapshots, has_successor, version, snapshot_error,
                       host_problems))

namespace {

namespace json = boost::json;

/// Selects the conversions below.
struct NumberContext {};

template <typename T>
concept NumberLike = std::is_enum_v<T> || std::same_as<T, Duration>;

template <NumberLike T>
void tag_invoke(json::value_from_tag /*tag*/, json::value& output, T value,
                const NumberContext& /*context*/) {
  if constexpr (std::is_enum_v<T>) {
    output = std::to_underlying(value);
  } else {
    output = value.count();
  }
}

template <NumberLike T>
T tag_invoke(json::value_to_tag<T> /*tag*/, const json::value& input,
             const NumberContext& /*context*/) {
  return static_cast<T>(input.to_number<std::int64_t>());
}

}  // namespace

void serve_status(PeerChannel& channel, std::function<MemberStatus()> get_status) {
  channel.set_handler(
      PeerMethod::get_status, [get_status = std::move(get_status)](Bytes) -> Task<Result<Bytes>> {
        co_return Bytes(json::serialize(json::value_from(get_status(), NumberContext())));
      });
}

Task<Result<MemberStatus>> fetch_peer_status(PeerChannel& channel, std::string address,
                                             TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const Bytes reply,
                      co_await channel.call_peer(address, PeerMethod::get_status, {}, deadline));
  boost::system::error_code error;
  auto status =
      json::try_value_to<MemberStatus>(json::parse(reply.get_view(), error), NumberContext());
  if (status) co_return *std::move(status);
  co_return make_error(ErrorCode::unsupported, "peer={} has a status of another format: {}",
                       address, status.error().message());
}

}  // namespace blobpool
