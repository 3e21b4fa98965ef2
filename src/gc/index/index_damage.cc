#include "gc/index/index_damage.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace blobpool::gc {
namespace {

constexpr std::size_t kMaxMessageSize = 512;

Generation get_quarantine_bound(const proto::PublishedIndex& index) {
  return index.generation() <= index.quarantine().last_generation() ? index.quarantine().bound()
                                                                    : 0;
}

}  // namespace

void add_unreadable_object(proto::IndexDamage& damage, Generation bound,
                           const std::string& message) {
  damage.set_retained_bound(std::max<Generation>(damage.retained_bound(), bound));
  const std::string text = message.substr(0, kMaxMessageSize);
  if (damage.messages_size() < kMaxDamageMessageCount &&
      !std::ranges::contains(damage.messages(), text)) {
    damage.add_messages(text);
  }
}

void add_overcount(proto::IndexDamage& damage, Generation bound) {
  damage.set_overcounted_bound(std::max<Generation>(damage.overcounted_bound(), bound));
}

bool is_inexact(const proto::IndexDamage& damage) {
  return !damage.messages().empty() || damage.overcounted_bound() > 0;
}

std::string format_damage(const proto::IndexDamage& damage) {
  if (damage.messages().empty()) return "";
  const Generation bound = damage.retained_bound();
  return fmt::format(
      "{}; {}run `blobpool repair`", fmt::join(damage.messages(), "; "),
      bound > 0 ? fmt::format("blobs from before generation={} are retained; ", bound) : "");
}

void add_quarantine(proto::PublishedIndex& index, Generation bound) {
  bound = std::max<Generation>(bound, get_quarantine_bound(index));
  index.mutable_quarantine()->set_bound(bound);
  index.mutable_quarantine()->set_last_generation(index.generation() + kEvidenceWindow);
}

Generation get_retained_bound(const proto::PublishedIndex& index) {
  return std::max<Generation>(index.damage().retained_bound(), get_quarantine_bound(index));
}

}  // namespace blobpool::gc
