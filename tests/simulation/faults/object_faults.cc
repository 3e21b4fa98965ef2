// The faults that change stored objects without a request of a member.

#include "simulation/faults/fault_injector.h"
#include "simulation/random_choice.h"

namespace blobpool::simulation {

void FaultInjector::damage_manifest() {
  const Server* server = draw_server();
  if (server == nullptr || server->history.mounted_namespace == nullptr) return;
  const std::vector<RefId>& ids = server->history.mounted_namespace->states.back().order;
  if (ids.empty()) return;
  const ManifestId& manifest = server->history.mounted_namespace->manifests.at(ids.back());
  damage_object(make_blob_key(manifest.blob), ByteRange{manifest.offset, manifest.length});
}

void FaultInjector::damage_metadata() {
  const std::vector<std::string> keys =
      cluster_.get_bucket().list_keys(draw_value(random_, {"index/", "logs/"}));
  if (!keys.empty()) damage_object(draw_element(random_, keys), std::nullopt);
}

void FaultInjector::damage_object(const std::string& key, std::optional<ByteRange> range) {
  PoolHistory& history = cluster_.get_history();
  emulator::SimulatedBucket& bucket = cluster_.get_bucket();
  const std::optional<Bytes> body = bucket.find_body(key);
  if (!body || cluster_.get_runtime().get_wall_time() <= history.damage_end) return;

  std::string damaged(body->get_view());
  const auto [offset, length] = range.value_or(ByteRange{0, damaged.size()});
  damaged.at(offset + random_.generate_below(length)) ^= 1;
  bucket.put_body(key, Bytes(std::move(damaged)));
  recorder_.record_event("key={} is damaged", key);
  history.damage_ends_by_key[key] = history.damage_end = WallTime::max();
  schedule_action(draw_duration(random_, 2s, 20s), [=, this, &bucket, &history] {
    recorder_.record_event("key={} is repaired", key);
    if (bucket.find_body(key)) bucket.put_body(key, *body);
    history.damage_ends_by_key[key] = history.damage_end = cluster_.get_runtime().get_wall_time();
  });
}

// As a tool that changes an object's storage class, encryption or metadata does.
void FaultInjector::copy_head_in_place() {
  emulator::SimulatedBucket& bucket = cluster_.get_bucket();
  const PoolHistory& history = cluster_.get_history();
  if (history.namespaces.empty()) return;
  const NamespaceHistory& target = draw_element(random_, history.namespaces).second;
  const std::string key = make_head_key(target.id);
  recorder_.record_event("key={} is copied in place", key);
  bucket.put_body(key, bucket.find_body(key).value());
}

void FaultInjector::copy_pool() {
  if (pool_copy_) return;
  pool_copy_.emplace(cluster_);
  schedule_action(2 * cluster_.get_scenario().lease_ttl, [this] { pool_copy_->stop(); });
}

}  // namespace blobpool::simulation
