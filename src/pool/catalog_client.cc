#include "pool/catalog_client.h"

#include <algorithm>

#include "base/errors.h"
#include "format/keys.h"
#include "store/verified_read.h"

namespace blobpool {
namespace {

// A member that has lost a race must not wait much longer than the winner needs for its next PUT.
constexpr Duration kMinConflictDelay = 5ms;
constexpr Duration kMaxConflictDelay = 100ms;

}  // namespace

Task<Result<CatalogClient::CatalogPointer>> CatalogClient::read_catalog(RequestOptions options) {
  CO_ASSIGN_OR_RETURN(const StoredCatalog stored, co_await fetch_catalog(options));
  co_return stored.catalog;
}

Task<Result<CatalogClient::CatalogPointer>> CatalogClient::update_catalog(Mutation mutate,
                                                                          RequestOptions options) {
  const Future<Result<CatalogPointer>> result(runtime_);
  updates_.push_back({std::move(mutate), options.deadline, result});
  if (updates_.size() == 1) runtime_.spawn(run_updates());
  co_await result.wait();
  co_return result.get_value();
}

Task<Result<CatalogClient::StoredCatalog>> CatalogClient::fetch_catalog(RequestOptions options) {
  const auto decode_reply = [this](const GetReply& reply) -> Task<Result<StoredCatalog>> {
    if (reply.etag == cached_.etag) co_return cached_;
    CO_ASSIGN_OR_RETURN(Catalog catalog, decode_catalog(reply.body));
    co_return StoredCatalog{std::make_shared<Catalog>(std::move(catalog)), reply.etag};
  };
  const Result<StoredCatalog> stored =
      co_await get_verified(store_, {.key = std::string(kPoolCatalogKey)}, options, decode_reply);
  if (has_error(stored, ErrorCode::not_found))
    co_return make_error(ErrorCode::corrupt, "key={} is missing", kPoolCatalogKey);
  if (stored) cache_catalog(*stored);
  co_return stored;
}

// Replies can arrive out of order.
void CatalogClient::cache_catalog(const StoredCatalog& stored) {
  if (stored.catalog->revision < cached_.catalog->revision || stored.etag == cached_.etag) return;
  cached_ = stored;
  observer_();
}

Task<> CatalogClient::run_updates() {
  Backoff backoff(runtime_, kMinConflictDelay, kMaxConflictDelay);
  bool needs_read = false;
  while (!updates_.empty()) {
    const std::vector<Update> updates = updates_;
    const Status status = co_await try_updates(updates, needs_read);
    needs_read = !status;
    if (status) backoff.reset();
    for (const Update& update : status ? std::vector<Update>() : updates) {
      if (!status.error().is_transient() && !has_error(status, ErrorCode::precondition_failed)) {
        update.result.set_value(std::unexpected(status.error()));
      } else if (runtime_.get_time() + kMaxConflictDelay >= update.deadline) {
        update.result.set_value(make_error(ErrorCode::outcome_unknown,
                                           "the update of key={} timed out: {}", kPoolCatalogKey,
                                           status.error()));
      }
    }
    std::erase_if(updates_, [](const Update& update) { return update.result.is_ready(); });
    if (!status && !updates_.empty()) co_await backoff.wait();
  }
}

Task<Status> CatalogClient::try_updates(std::vector<Update> updates, bool needs_read) {
  const RequestOptions options{.deadline =
                                   std::ranges::min(updates, {}, &Update::deadline).deadline};
  StoredCatalog stored = cached_;
  needs_read = needs_read || stored.etag.empty();
  if (needs_read) {
    CO_ASSIGN_OR_RETURN(stored, co_await fetch_catalog(options));
  }
  const auto next = std::make_shared<Catalog>(*stored.catalog);
  std::vector<Result<bool>> results;
  for (const Update& update : updates) {
    ++next->revision;
    if (!results.emplace_back(update.mutate(*next)).value_or(false)) --next->revision;
  }
  if (next->revision > stored.catalog->revision) {
    CO_ASSIGN_OR_RETURN(const PutReply reply,
                        co_await store_.put_object(
                            {.key = std::string(kPoolCatalogKey),
                             .body = encode_catalog(*next, runtime_.get_random().generate_bits()),
                             .if_match = stored.etag},
                            options));
    stored = {next, reply.etag};
    cache_catalog(stored);
  } else if (!needs_read) {
    co_return co_await try_updates(std::move(updates), /*needs_read=*/true);
  }
  for (std::size_t index = 0; index < updates.size(); ++index)
    updates[index].result.set_value(results[index].transform([&](bool) { return stored.catalog; }));
  co_return Status();
}

}  // namespace blobpool
