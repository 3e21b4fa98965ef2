#include "filesystem/journal/previous_journal.h"

#include "filesystem/content/spool.h"
#include "filesystem/journal/shared_objects.h"
#include "filesystem/store_retry.h"

namespace blobpool::filesystem {

Task<Status> admit_journal(Runtime& runtime, Member& member, PartFeed& feed, Journal& journal,
                           std::filesystem::path spool_directory) {
  CO_RETURN_IF_ERROR(Spool::check_saved_files(journal, spool_directory));
  const std::string checkpoint =
      journal.list_saved_records<std::monostate, std::string>(kCheckpointSection).front().second;
  CO_RETURN_IF_ERROR(co_await retry_through_outages(runtime, "mount_waits_for_member", [&] {
    return restore_handles(journal, member, feed, checkpoint);
  }));
  co_return Status();
}

}  // namespace blobpool::filesystem
