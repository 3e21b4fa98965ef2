#include "gc/index/mark_output.h"

namespace blobpool::gc {

Task<Status> MarkOutput::add_refs(Job& job, std::vector<NamedRef> named_refs, std::int32_t count,
                                  Generation last_seen) const {
  std::vector<ManifestRecord> changes;
  co_await job.offload([&] {
    changes.reserve(named_refs.size());
    for (const NamedRef& named : std::exchange(named_refs, {})) {
      changes.push_back(ManifestRecord::from_id(named.ref.manifest, count, last_seen));
    }
  });
  CO_RETURN_IF_ERROR(job.check_active());
  co_return co_await refs.add_records(std::move(changes));
}

Status MarkOutput::absorb_damage(const Status& status, std::string_view member_name,
                                 Generation bound) const {
  if (status || !is_damage_error(status.error())) return status;
  add_unreadable_object(damage, bound,
                        fmt::format("member={}: {}", member_name, status.error().message));
  add_overcount(damage, bound);
  return {};
}

}  // namespace blobpool::gc
