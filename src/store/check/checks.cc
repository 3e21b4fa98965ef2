#include "store/check/checks.h"

#include "base/retry.h"

namespace blobpool {

std::string_view get_check_outcome_name(CheckOutcome outcome) {
  static constexpr auto kNames =
      std::to_array<std::string_view>({"passed", "warning", "inconclusive", "failed"});
  return kNames.at(std::to_underlying(outcome));
}

namespace store_check {
namespace {

constexpr Duration kCheckTimeout = 15s;
constexpr Duration kTotalTimeout = 50s;
constexpr Duration kCleanupTimeout = 10s;
// An older directory belongs to a run that was killed.
constexpr auto kAbandonedDirectoryAge = 1h;
constexpr std::string_view kDirectoryPrefix = "pool/check-";

struct CheckDefinition {
  const char* name;
  Task<Result<StoreCheck>> (*run)(const Context&);
  /// Unless it passes, later checks would fail too, or write objects that cannot be deleted.
  bool is_prerequisite = false;
};

constexpr auto kChecks = std::to_array<CheckDefinition>({
    {"settings", check_settings, true},
    {"permissions", check_permissions, true},
    {"conditions", check_conditions},
    {"consistency", check_consistency},
    {"listing", check_listing},
    {"checksums", check_checksums},
    {"clocks", measure_clocks},
    {"conflicts", measure_conflicts},
    {"commit_rate", measure_commit_rate},
    {"latency", measure_latency},
    {"throughput", measure_throughput},
});

/// Directories sort by their creation time.
std::string make_directory(WallTime time, std::uint64_t id) {
  return fmt::format("{}{:014}-{:016x}/", kDirectoryPrefix, time.time_since_epoch().count(), id);
}

Task<Result<StoreCheck>> delete_test_objects(const Context& context) {
  CO_ASSIGN_OR_RETURN(auto keys,
                      co_await context.list_keys({.prefix = std::string(kDirectoryPrefix)}));
  const std::string oldest_active =
      make_directory(context.runtime.get_wall_time() - kAbandonedDirectoryAge, 0);
  std::erase_if(keys, [&](const std::string& key) {
    return key >= oldest_active && !key.starts_with(context.directory);
  });
  for (const auto batch : keys | std::views::chunk(kMaxDeleteKeyCount)) {
    CO_RETURN_IF_ERROR(co_await delete_all_keys(
        context.runtime, context.store, {batch.begin(), batch.end()}, context.get_options()));
  }
  co_return StoreCheck{.message = fmt::format("deleted {} test objects", keys.size())};
}

Task<StoreCheck> run_check(CheckDefinition definition, Context context) {
  Result<StoreCheck> check = make_error(ErrorCode::storage_unavailable, "the run has ended early");
  if (context.runtime.get_time() < context.deadline) check = co_await definition.run(context);
  if (!check) {
    const bool is_transient = check.error().is_transient();
    check = StoreCheck{.outcome = is_transient ? CheckOutcome::inconclusive : CheckOutcome::failed,
                       .message = check.error().message};
  }
  check->name = definition.name;
  co_return *std::move(check);
}

}  // namespace

Task<Result<GetReply>> Context::get_object(GetRequest request) const {
  co_return co_await retry_operation(runtime, {.deadline = deadline},
                                     [&] { return store.get_object(request, get_options()); });
}

Task<Result<PutReply>> Context::put_object(PutRequest request) const {
  co_return co_await retry_operation(runtime, {.deadline = deadline},
                                     [&] { return store.put_object(request, get_options()); });
}

Task<Result<std::vector<std::string>>> Context::list_keys(ListRequest request) const {
  const auto list_page = [&] { return store.list_objects(request, get_options()); };
  std::vector<std::string> keys;
  do {
    CO_ASSIGN_OR_RETURN(ListReply page,
                        co_await retry_operation(runtime, {.deadline = deadline}, list_page));
    for (ListedObject& object : page.objects) keys.push_back(std::move(object.key));
    request.continuation_token = std::move(page.continuation_token);
  } while (!request.continuation_token.empty());
  co_return keys;
}

Task<std::vector<StoreCheck>> run_checks(Runtime& runtime, S3Store& store,
                                         StoreCheckOptions options) {
  const std::string directory =
      make_directory(runtime.get_wall_time(), runtime.get_random().generate_bits());
  std::vector<StoreCheck> checks;
  const auto add_check = [&](CheckDefinition definition, TimePoint deadline) -> Task<> {
    checks.push_back(co_await run_check(definition, {runtime, store, directory, deadline}));
    if (options.observer) options.observer(checks.back());
  };
  TimePoint end_time = runtime.get_time() + kTotalTimeout;
  for (const CheckDefinition& definition : kChecks) {
    if (options.stop_token.stop_requested()) end_time = runtime.get_time();
    co_await add_check(definition, std::min(end_time, runtime.get_time() + kCheckTimeout));
    if (definition.is_prerequisite && checks.back().outcome > CheckOutcome::warning) break;
  }
  // The first check writes nothing.
  if (checks.size() > 1) {
    co_await add_check({"cleanup", delete_test_objects}, runtime.get_time() + kCleanupTimeout);
  }
  co_return checks;
}

}  // namespace store_check
}  // namespace blobpool
