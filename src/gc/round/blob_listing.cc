#include "gc/round/blob_listing.h"

#include <algorithm>

namespace blobpool::gc {
namespace {

constexpr std::size_t kPrefixCount = 16;
// About 8 pages per prefix, so that the last, partly used page adds little.
constexpr std::size_t kKeysPerRange = 124'000;
// A page takes about 100 ms, so this lists a million keys a second.
constexpr std::size_t kListConcurrency = 160;

std::vector<KeyRange> split_range(KeyRange range, std::span<const BlobRecord> known) {
  std::vector<KeyRange> ranges;
  for (std::size_t index = kKeysPerRange; index < known.size(); index += kKeysPerRange) {
    if (!range.contains(known[index].key)) continue;
    ranges.push_back({range.first, known[index].key});
    range.first = known[index].key;
  }
  ranges.push_back(range);
  return ranges;
}

/// True if `object_key`, which parse_content_key() accepts, is one that make_blob_key() returns.
bool has_blob_directory(std::string_view object_key) {
  static const std::size_t kKeySize = make_blob_key({}).size();
  constexpr std::string_view kDirectory = "blobs/";
  return object_key.size() == kKeySize && object_key.starts_with(kDirectory) &&
         object_key[kDirectory.size()] == object_key[kKeySize - (2 * Hash::kSize)];
}

std::vector<ListedBlob> match_page(const std::vector<ListedObject>& page, const KeyRange& range,
                                   std::span<const BlobRecord> known) {
  std::vector<ListedBlob> blobs;
  blobs.reserve(page.size());
  for (const ListedObject& object : page) {
    const std::optional<BlobKey> key = parse_content_key(object.key);
    if (!key || !range.contains(*key) || !has_blob_directory(object.key)) continue;
    ListedBlob& blob = blobs.emplace_back(*key, object.size);
    const std::size_t index = count_records_before(known, *key);
    if (index < known.size() && known[index].key == *key) blob.known_index = index;
  }
  return blobs;
}

}  // namespace

Task<Status> list_objects(Job& job, std::string prefix, std::string start_after, std::string end,
                          std::function<Task<Status>(std::vector<ListedObject>)> visit) {
  ListRequest request{.prefix = std::move(prefix), .start_after = std::move(start_after)};
  while (true) {
    CO_ASSIGN_OR_RETURN(ListReply page, co_await job.send_request([&](RequestOptions options) {
      return job.get_pool().get_store().list_objects(request, options);
    }));
    const std::size_t excess_count = std::erase_if(page.objects, [&](const ListedObject& object) {
      return !end.empty() && object.key >= end;
    });
    CO_RETURN_IF_ERROR(co_await visit(std::move(page.objects)));
    if (excess_count > 0 || page.continuation_token.empty()) co_return Status();
    request.continuation_token = std::move(page.continuation_token);
  }
}

Task<Status> list_blobs(Job& job, KeyRange range, std::span<const BlobRecord> known, bool is_small,
                        std::function<Task<Status>(std::vector<ListedBlob>)> visit) {
  const auto visit_pages_of = [&](const KeyRange& listed_range) {
    return [&](std::vector<ListedObject> page) -> Task<Status> {
      co_return co_await visit(co_await job.offload(
          [&] { return match_page(std::exchange(page, {}), listed_range, known); }));
    };
  };
  if (is_small) co_return co_await list_objects(job, "blobs/", "", "", visit_pages_of(range));

  const std::vector<KeyRange> ranges = split_range(range, known);
  co_return co_await run_in_parallel(
      job.get_runtime(), ranges.size() * kPrefixCount, kListConcurrency, [&](std::size_t index) {
        const KeyRange& listed_range = ranges[index / kPrefixCount];
        const std::string prefix = fmt::format("blobs/{:x}/", index % kPrefixCount);
        std::string start_after = prefix + format_content_key(listed_range.first);
        start_after.pop_back();  // The first key itself is included.
        const std::string end =
            listed_range.end ? prefix + format_content_key(*listed_range.end) : "";
        return list_objects(job, prefix, start_after, end, visit_pages_of(listed_range));
      });
}

}  // namespace blobpool::gc
