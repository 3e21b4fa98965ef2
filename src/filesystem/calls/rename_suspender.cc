#include "filesystem/calls/rename_suspender.h"

namespace blobpool::filesystem {
namespace {

constexpr Duration kCheckInterval = 200ms;
// Above the slots of the kernel's calls, and above each thread ID.
constexpr std::uint32_t kFirstThreadSlot = 1U << 31U;

}  // namespace

RenameSuspender::RenameSuspender(UploadContext& uploads, TreeState& state, TreeEditor& editor,
                                 RenameFunction run_rename, LookupFunction run_lookup)
    : runtime_(uploads.runtime),
      outages_(uploads.outages),
      state_(state),
      editor_(editor),
      run_rename_(std::move(run_rename)),
      run_lookup_(std::move(run_lookup)),
      records_(uploads.journal, "suspendable_renames"),
      repeating_threads_(uploads.journal, "repeating_threads") {}

// A directory has only one dentry, so the kernel could not find it under its previous name.
std::optional<RenameSuspender::Record> RenameSuspender::make_record(const Rename& rename,
                                                                    ThreadId thread, CallId call) {
  const auto find_node = [this](const EntryName& entry) {
    const FileResult<NodePointer> directory = state_.tree.find_node(entry.directory);
    return directory ? (*directory)->find_child(entry.name) : nullptr;
  };
  if (rename.source.directory == rename.target.directory || thread == 0 ||
      repeating_threads_.contains(thread) || editor_.is_applied(call)) {
    return std::nullopt;
  }
  Node* source = find_node(rename.source);
  Node* target = find_node(rename.target);
  if (source == nullptr || source->is_directory() || !state_.policies.is_engine_node(*source) ||
      (target != nullptr && target->is_directory())) {
    return std::nullopt;
  }
  Record record{.rename = rename,
                .call = {kFirstThreadSlot + static_cast<std::uint32_t>(thread), call.number},
                .process = state_.find_process(thread),
                .source_status = describe_node(state_.policies, *source)};
  if (target != nullptr) record.target_status = describe_node(state_.policies, *target);
  return record;
}

bool RenameSuspender::has_long_wait(const Rename& rename, ThreadId thread) const {
  return state_.rename_gate.is_holding(rename.target.name) ||
         state_.rename_gate.is_holding(rename.source.name) ||
         std::ranges::any_of(outages_.list_stalled_calls(), [&](const StalledCall& call) {
           return call.thread == thread && call.kind == StallKind::commit;
         });
}

Future<FileStatus> RenameSuspender::start_rename(ThreadId thread) {
  const auto [entry, is_new] = results_.try_emplace(thread, runtime_);
  if (is_new) {
    runtime_.spawn(
        [this, thread, record = records_.get_map().at(thread), result = entry->second]() -> Task<> {
          result.set_value(co_await run_rename_(record.rename, thread, record.call));
        });
  }
  return entry->second;
}

void RenameSuspender::remove_record(ThreadId thread) {
  if (const auto record = records_.extract(thread)) editor_.forget_call(record.mapped().call);
  results_.erase(thread);
}

void RenameSuspender::record_stale_reply(ThreadId thread) {
  if (repeating_threads_.contains(thread)) return;
  repeating_threads_.erase_if(
      [this](const auto& entry) { return state_.find_process(entry.first) == kExitedProcess; });
  repeating_threads_.try_emplace(thread);
}

Task<FileStatus> RenameSuspender::rename_entry(Rename rename, ThreadId thread, CallId call) {
  if (records_.contains(thread)) {
    const Record& record = records_.get_map().at(thread);
    // The thread's previous rename was interrupted, or the thread has exited.
    if (record.rename != rename || record.process != state_.find_process(thread) ||
        (!record.is_suspended && record.call.number != call.number)) {
      remove_record(thread);
    }
  }
  if (!records_.contains(thread)) {
    if (std::optional<Record> record = make_record(rename, thread, call))
      records_[thread] = *std::move(record);
  }

  FileStatus status;
  if (!records_.contains(thread)) {
    status = co_await run_rename_(rename, thread, call);
  } else {
    const Record record = records_.get_map().at(thread);
    const Future<FileStatus> result = start_rename(thread);
    // The previous process may not have sent its ESTALE.
    const bool is_first_attempt = record.call.number == call.number;
    if (is_first_attempt && record.is_suspended) co_return make_errno(ESTALE);
    const auto has_record = [&] {
      return records_.contains(thread) && records_.get_map().at(thread).call == record.call;
    };
    while (!co_await result.wait(runtime_.get_time() + kCheckInterval)) {
      if (!is_first_attempt || !has_record() || !has_long_wait(rename, thread)) continue;
      runtime_.record_probe("mount_rename_suspended");
      records_.at(thread).is_suspended = true;
      co_return make_errno(ESTALE);
    }
    status = result.get_value();
    editor_.move_call(record.call, call);
    if (has_record()) remove_record(thread);
  }
  if (status == make_errno(ESTALE)) {
    record_stale_reply(thread);
  } else {
    repeating_threads_.erase(thread);
  }
  co_return status;
}

Task<FileResult<NodeStatus>> RenameSuspender::find_entry(EntryName entry, ThreadId thread) {
  if (records_.contains(thread) && records_.get_map().at(thread).is_suspended) {
    const Record record = records_.get_map().at(thread);
    bool is_repeated = record.process == state_.find_process(thread);
    if (is_repeated) {
      const Future<FileStatus> result = start_rename(thread);
      co_await result.wait();
      // Such a rename has had no effect, and its repetition needs the current entries.
      is_repeated = result.get_value() != make_errno(ESTALE);
      if (!is_repeated) record_stale_reply(thread);
    }
    if (!is_repeated) {
      remove_record(thread);
    } else if (entry == record.rename.source) {
      co_return record.source_status;
    } else if (entry == record.rename.target) {
      if (!record.target_status) co_return make_errno(ENOENT);
      co_return *record.target_status;
    }
  }
  FileResult<NodeStatus> status = co_await run_lookup_(std::move(entry), thread);
  if (!status && status.error() == ESTALE) record_stale_reply(thread);
  co_return status;
}

}  // namespace blobpool::filesystem
