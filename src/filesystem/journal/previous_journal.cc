#include "filesystem/journal/previous_journal.h"

#include "base/retry.h"
#include "filesystem/content/spool.h"
#include "filesystem/journal/shared_objects.h"

namespace blobpool::filesystem {

Task<Result<std::unique_ptr<Journal>>> read_previous_journal(
    Runtime& runtime, Member& member, PartFeed& feed, int file,
    std::filesystem::path spool_directory) {
  CO_ASSIGN_OR_RETURN(auto journal, Journal::open(runtime, file));
  CO_RETURN_IF_ERROR(Spool::check_saved_files(*journal, spool_directory));
  const std::string checkpoint =
      journal->list_saved_records<std::monostate, std::string>(kCheckpointSection).front().second;
  CO_RETURN_IF_ERROR(co_await retry_operation(runtime, {"mount_waits_for_member"}, [&] {
    return restore_handles(*journal, member, feed, checkpoint);
  }));
  co_return journal;
}

}  // namespace blobpool::filesystem
