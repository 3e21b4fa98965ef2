#include "replication/proof/relink_prover.h"

#include <algorithm>
#include <ranges>

#include "format/proto_conversion.h"
#include "refs/head/fence.h"
#include "replication/follow/table_writers.h"
#include "replication/peer/peer_messages.h"
#include "replication/proof/proofs.pb.h"

namespace blobpool {
namespace {

// The source may wait for a PUT or a commit before it answers.
constexpr Duration kPeerTimeout = 1s;
constexpr Duration kPeerRetryDelay = 1s;
constexpr Duration kProofTimeout = 10s;
// Bounds the requests of a burst of relinks to about five a second per source.
constexpr Duration kMinRefreshInterval = 200ms;
constexpr Duration kCopyLifetime = 30s;

Task<Status> update_copy(Pool& pool, const Head& head, NamespaceState& state) {
  const RequestOptions options{RequestClass::metadata};
  CO_ASSIGN_OR_RETURN(const bool is_replayed,
                      co_await replay_log(pool, head, state, options,
                                          [&](const Batch& batch, const Bytes& encoded) {
                                            state.apply_batch(batch, encoded);
                                            return true;
                                          }));
  if (is_replayed) co_return Status();
  CO_ASSIGN_OR_RETURN(state, co_await load_state(state.refs.get_cache(), head, options));
  co_return Status();
}

RelinkProof make_proof(const NamespaceState& state, RefReader& reader,
                       const std::vector<RefName>& names, Generation evidence,
                       const SourceFilters& filters) {
  RelinkProof proof{.evidence = evidence, .filters = filters};
  const auto& version_vectors = state.summary.get_version_vectors();
  for (const RefName& name : names) {
    const RefList found = reader.get_refs(name.first, name.second);
    if (!found.empty()) proof.refs.emplace(name, found);
    if (const auto vector = version_vectors.find(name.first); vector != version_vectors.end()) {
      proof.version_vectors.insert(*vector);
    }
  }
  return proof;
}

void add_independent_tables(RelinkProof& proof, const NamespaceSummary& summary,
                            const PoolState& pool_state) {
  for (const std::string& member : proof.filters | std::views::keys) {
    const Registration* upstream = pool_state.find_registration(member);
    if (upstream == nullptr) continue;
    for (const std::string& table : proof.version_vectors | std::views::keys) {
      if (!summary.depends_on_source(table, upstream->namespace_id))
        proof.independent_tables.emplace(table, member);
    }
  }
}

}  // namespace

Task<Result<RelinkProof>> RelinkProver::prove_refs(std::string source_name,
                                                   std::vector<RefName> names) {
  statistics_.proof_count += names.size();
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  CO_ASSIGN_OR_RETURN(RelinkProof proof, co_await prove_committed_refs(source_name, names));
  const Result<bool> is_outdated = co_await has_pending_change(proof);
  if (is_outdated.value_or(true)) {
    // Only the holder knows whether it has shown the change.
    const auto source = sources_.find(source_name);
    const bool has_live_lease = source != sources_.end() && source->second.has_live_lease;
    if (source != sources_.end() && !source->second.address.empty()) {
      if (Result<RelinkProof> current = co_await ask_peer(source->second, names)) co_return current;
    }
    // The holder may answer later, and the end of its lease can make the damage irrelevant.
    if (!is_outdated && has_live_lease) {
      co_return make_error(ErrorCode::unproven, "no proof from source={}: {}", source_name,
                           is_outdated.error().message);
    }
    CO_RETURN_IF_ERROR(is_outdated);
    statistics_.unproven_count += names.size();
    co_return make_error(
        ErrorCode::unproven,
        "source={} follows a member that has changed the part, and has not committed that change",
        source_name);
  }
  // The source can also show a second content of an absent name, or a change by a dropped member.
  if (!proof.filters.empty()) {
    if (auto current = co_await ask_available_peer(source_name, names))
      co_return *std::move(current);
  }
  // A relink that the source shows but has not committed is committed by a member that it follows.
  const std::size_t name_count = names.size();
  std::erase_if(names, [&](const RefName& name) { return proof.refs.contains(name); });
  for (const auto& [upstream_name, filter] : proof.filters) {
    std::vector<RefName> absent_names;
    std::ranges::copy_if(names, std::back_inserter(absent_names),
                         [&](const RefName& name) { return filter.matches_table(name.first); });
    if (absent_names.empty()) continue;
    Result<RelinkProof> upstream = co_await prove_committed_refs(upstream_name, absent_names);
    if (has_error(upstream, ErrorCode::not_found)) continue;
    CO_RETURN_IF_ERROR(upstream);
    for (const auto& [name, refs] : upstream->refs) {
      const bool is_proven = proof.refs.contains(name);
      for (const Ref& ref : refs) {
        if (ref.version.sequence <= proof.version_vectors[name.first][ref.version.origin]) continue;
        if (!is_proven) {
          proof.refs[name].push_back(ref);
          proof.evidence = std::min(proof.evidence, upstream->evidence);
        } else if (!std::ranges::contains(proof.refs[name], ref.content_hash, &Ref::content_hash)) {
          // Only the holder knows whether it has shown one of the contents, or a conflict.
          statistics_.unproven_count += name_count;
          co_return make_error(ErrorCode::unproven,
                               "source={} follows members that have different contents of part={}, "
                               "and has committed none of them",
                               source_name, name.second);
        }
      }
    }
  }
  co_return proof;
}

Task<Result<bool>> RelinkProver::has_pending_change(const RelinkProof& proof) {
  for (const auto& [upstream_name, filter] : proof.filters) {
    std::vector<RefName> names;
    for (const RefName& name : proof.refs | std::views::keys) {
      if (filter.matches_table(name.first) &&
          !proof.independent_tables.contains({name.first, upstream_name}))
        names.push_back(name);
    }
    if (names.empty()) continue;
    // A peer's reply has no version vectors.
    Result<RelinkProof> upstream = co_await prove_stored_refs(upstream_name, names);
    if (has_error(upstream, ErrorCode::not_found)) continue;
    CO_RETURN_IF_ERROR(upstream);
    for (const RefName& name : names) {
      const auto is_dropped = [&](const Ref& ref) {
        return ref.version.sequence <= upstream->version_vectors[name.first][ref.version.origin] &&
               !std::ranges::contains(upstream->refs[name], ref.content_hash, &Ref::content_hash);
      };
      const RefList& proven = proof.refs.at(name);
      const auto is_new_content = [&](const Ref& ref) {
        const auto& seen = proof.version_vectors.at(name.first);
        const auto origin = seen.find(ref.version.origin);
        return (origin == seen.end() || origin->second < ref.version.sequence) &&
               !std::ranges::contains(proven, ref.content_hash, &Ref::content_hash);
      };
      if (std::ranges::any_of(proven, is_dropped) ||
          std::ranges::any_of(upstream->refs[name], is_new_content))
        co_return true;
    }
  }
  co_return false;
}

Task<std::optional<RelinkProof>> RelinkProver::ask_available_peer(
    const std::string& source_name, const std::vector<RefName>& names) {
  const auto known = sources_.find(source_name);
  if (known == sources_.end() || known->second.address.empty() ||
      runtime_.get_time() < known->second.peer_retry_time)
    co_return std::nullopt;
  if (Result<RelinkProof> proof = co_await ask_peer(known->second, names))
    co_return *std::move(proof);
  sources_[source_name].peer_retry_time = runtime_.get_time() + kPeerRetryDelay;
  co_return std::nullopt;
}

Task<Result<RelinkProof>> RelinkProver::prove_committed_refs(std::string source_name,
                                                             std::vector<RefName> names) {
  if (auto proof = co_await ask_available_peer(source_name, names)) co_return *std::move(proof);
  co_return co_await prove_stored_refs(std::move(source_name), std::move(names));
}

Task<Result<RelinkProof>> RelinkProver::prove_stored_refs(std::string source_name,
                                                          std::vector<RefName> names) {
  const std::size_t name_count = names.size();
  Result<RelinkProof> proof = co_await ask_bucket(source_name, std::move(names));
  if (proof || !proof.error().is_transient()) co_return proof;
  statistics_.unproven_count += name_count;
  co_return make_error(ErrorCode::unproven, "no proof from source={}: {}", source_name,
                       proof.error().message);
}

Task<Result<RelinkProof>> RelinkProver::ask_peer(const Source& source,
                                                 const std::vector<RefName>& names) {
  proto::ProveRefsRequest request;
  request.set_namespace_id(std::to_underlying(source.namespace_id));
  for (const auto& [table, part] : names) {
    proto::ProveRefsRequest::Name& name = *request.add_names();
    name.set_table(table);
    name.set_part(part);
  }
  CO_ASSIGN_OR_RETURN(const proto::ProveRefsReply reply,
                      co_await call_peer_method<proto::ProveRefsReply>(
                          channel_, source.address, PeerMethod::prove_refs, std::move(request),
                          runtime_.get_time() + kPeerTimeout));
  RelinkProof proof{.evidence = reply.evidence()};
  for (NamedRef& named : read_refs(reply.refs())) {
    proof.refs[named.get_name()].push_back(std::move(named.ref));
  }
  co_return proof;
}

Task<Result<RelinkProof>> RelinkProver::ask_bucket(const std::string& source_name,
                                                   std::vector<RefName> names) {
  runtime_.record_probe("proof_from_bucket");
  Source& source = sources_[source_name];
  const Future<Result<RelinkProof>> proof(runtime_);
  source.waiters.emplace_back(std::move(names), proof);
  if (!std::exchange(source.is_refreshing, true)) runtime_.spawn(serve_waiters(source_name));
  if (co_await proof.wait(runtime_.get_time() + kProofTimeout)) {
    co_return std::move(proof.get_value());
  }
  co_return make_error(ErrorCode::storage_unavailable, "its namespace did not load within {} s",
                       to_seconds(kProofTimeout));
}

Task<> RelinkProver::serve_waiters(std::string source_name) {
  Source& source = sources_.at(source_name);
  TimePoint expiry_time = kNoDeadline;
  while (runtime_.get_time() < expiry_time || !source.waiters.empty()) {
    const TimePoint next_time = runtime_.get_time() + kMinRefreshInterval;
    if (const auto waiters = std::exchange(source.waiters, {}); !waiters.empty()) {
      const Result<Generation> evidence = co_await refresh_source(source_name, source);
      const SourceFilters filters =
          source.is_released
              ? SourceFilters()
              : TableWriters(source.state.summary, pool_.get_cached_state(), source_name)
                    .make_stored_filters();
      const auto make_proofs = [&](RefReader& reader) -> Result<std::vector<RelinkProof>> {
        RETURN_IF_ERROR(evidence);
        std::vector<RelinkProof> proofs;
        for (const auto& [names, proof] : waiters) {
          proofs.push_back(make_proof(source.state, reader, names, *evidence, filters));
          if (!source.has_live_lease)
            add_independent_tables(proofs.back(), source.state.summary, *pool_.get_cached_state());
        }
        return proofs;
      };
      std::vector<RefName> names;
      if (evidence) names.assign_range(waiters | std::views::keys | std::views::join);
      const auto proofs = co_await read_with_nodes(
          source.state.refs, make_lookup_options(runtime_), make_proofs,
          [&](RefReader& reader) { return reader.preload_names(std::move(names)); });
      for (std::size_t index = 0; index < waiters.size(); ++index) {
        waiters[index].second.set_value(
            proofs.transform([&](const auto& all) { return all[index]; }));
      }
      expiry_time = runtime_.get_time() + kCopyLifetime;
    }
    co_await runtime_.sleep_until(next_time);
  }
  source.state = {};
  source.is_refreshing = false;
  if (source.address.empty()) sources_.erase(source_name);
}

Task<Result<Generation>> RelinkProver::refresh_source(const std::string& source_name,
                                                      Source& source) {
  const RequestOptions options{.deadline = runtime_.get_time() + kProofTimeout};
  const auto read_source_head = [&]() -> Task<Result<EffectiveHead>> {
    const auto state = pool_.get_cached_state();
    if (const Registration* registration = state->find_registration(source_name)) {
      CO_ASSIGN_OR_RETURN(EffectiveHead current,
                          co_await read_head(pool_, registration->namespace_id, options));
      if (current.head.state != HeadState::retired) {
        co_return co_await resolve_last_batch(pool_, std::move(current), options);
      }
    }
    co_return make_error(ErrorCode::not_found, "the pool has no member={}", source_name);
  };
  Result<EffectiveHead> current = co_await read_source_head();
  if (has_error(current, ErrorCode::not_found)) {
    CO_RETURN_IF_ERROR(co_await pool_.read_state(options));
    current = co_await read_source_head();
  }
  if (!current) co_return std::unexpected(current.error());

  const Head& head = current->head;
  BLOBPOOL_ASSERT(!head.commit_deadline);
  channel_.add_holder(head);
  source.is_released = head.state != HeadState::mounted && head.is_drained;
  source.has_live_lease = current->has_live_lease();
  source.namespace_id = head.namespace_id;
  source.address = head.state == HeadState::mounted ? head.holder.address : "";
  // Only the current checkpoint keeps its packs in the bucket.
  if (std::exchange(source.directory, head.checkpoint.directory) != head.checkpoint.directory ||
      !source.state.refs.get_cache()) {
    source.state = {LayeredRefs(node_cache_)};
  }
  const Status status = co_await update_copy(pool_, head, source.state);
  if (has_error(status, ErrorCode::not_found)) {
    co_return make_error(ErrorCode::unproven, "its log was compacted during the read");
  }
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(co_await upload_carried_blobs(pool_, head.carried_blobs, options));
  co_return head.generation;
}

}  // namespace blobpool
