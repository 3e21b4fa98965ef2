#include "emulator/request_plan.h"

#include "base/hashing.h"

namespace blobpool::emulator {

Duration RequestPlan::get_transfer_time(std::uint64_t byte_count) const {
  if (connection_bytes_per_second == 0) return {};
  return from_seconds(static_cast<double>(byte_count) / connection_bytes_per_second);
}

Task<bool> RequestPlan::share_bandwidth(Timer& timer, std::uint64_t byte_count,
                                        std::function<bool()> is_client_gone) const {
  for (const std::shared_ptr<SharedLink>& link : links) {
    SharedLink::Transfer transfer(link, byte_count, timer.get_time());
    while (true) {
      const Duration delay = transfer.poll_progress(timer.get_time());
      if (delay == Duration::zero()) break;
      if (is_client_gone()) co_return false;
      co_await timer.sleep_for(delay);
    }
  }
  co_return true;
}

ByteChain RequestPlan::corrupt_body(ByteChain body) const {
  if (!is_body_corrupted || body.empty()) return body;
  const std::size_t offset = (seed / 8) % body.size();
  const auto original = static_cast<unsigned char>(*body.get_slice(offset, 1).flatten().data());
  ByteChain corrupted = body.get_slice(0, offset);
  corrupted.append(Bytes(std::string(1, static_cast<char>(original ^ (1U << (seed % 8))))));
  corrupted.append(body.get_slice(offset + 1, body.size() - offset - 1));
  return corrupted;
}

s3::ListQuery RequestPlan::shorten_query(s3::ListQuery query) const {
  // Pages of 0 to 3 keys shorten even the listing of a small test pool.
  if (is_list_short) query.max_key_count = std::min<std::size_t>(query.max_key_count, seed % 4);
  return query;
}

s3::ListPage RequestPlan::omit_keys(s3::ListPage page) const {
  if (!are_list_keys_omitted) return page;
  std::vector<s3::ListEntry> objects = std::exchange(page.objects, {});
  for (std::size_t index = 0; index < objects.size(); ++index) {
    if (!is_selected(index, objects.size())) page.objects.push_back(std::move(objects[index]));
  }
  return page;
}

bool RequestPlan::is_key_delete_failed(std::size_t key_index, std::size_t key_count) const {
  return is_delete_partial && is_selected(key_index, key_count);
}

// Selects a quarter of the indexes, and at least one.
bool RequestPlan::is_selected(std::size_t index, std::size_t count) const {
  return index == seed % count || compute_checksum({}, seed + index) % 4 == 0;
}

}  // namespace blobpool::emulator
