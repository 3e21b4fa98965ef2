#include "gateway/key_lister.h"

#include <absl/strings/strip.h>

#include <map>

#include "base/await_all.h"
#include "gateway/object_mapping.h"

namespace blobpool::gateway {
namespace {

// The manifests that are read concurrently, and the most that a page reads in vain.
constexpr std::size_t kPartsPerStep = 64;
// Each attempt caches manifests, so the next is shorter and less likely to meet a merge.
constexpr int kMaxAttemptCount = 8;

/// Keys do not sort as their parts do: "a-b/x" precedes "a/x". But no key precedes its part's name,
/// so the keys of the parts read so far wait in `pending_` until the names have passed them.
class KeyLister {
 public:
  KeyLister(Member& member, const std::string& table, const s3::ListQuery& query)
      : member_(member), table_(table), query_(query), builder_(query) {}

  /// Fails with `not_found` if a listed part is dropped or replaced before its manifest is read.
  Task<Result<s3::ListPage>> read_page() {
    CO_ASSIGN_OR_RETURN(listing_, co_await member_.open_listing(table_, {}));
    CO_RETURN_IF_ERROR(co_await add_preceding_parts());
    ListOptions options{.prefix = query_.prefix, .limit = query_.max_key_count + 1};
    bool has_more_parts = true;
    while (has_more_parts && !is_full_) {
      if (const std::string& bound = builder_.get_lower_bound(); bound != query_.prefix) {
        options.start_after = std::max<std::string_view>(
            options.start_after, absl::StripSuffix(bound, std::string(1, '\0')));
      }
      CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> parts,
                          co_await listing_->list_range(options));
      has_more_parts = parts.size() == options.limit;
      for (std::span remaining(parts); !remaining.empty() && !is_full_;) {
        const std::span step = remaining.first(std::min(remaining.size(), kPartsPerStep));
        remaining = remaining.subspan(step.size());
        CO_RETURN_IF_ERROR(co_await add_parts(step));
        options.start_after = step.back().name;
        emit_keys(options.start_after);
      }
    }
    emit_keys(std::nullopt);
    co_return builder_.finish();
  }

 private:
  /// Adds the parts that sort before the page's first key, but whose files can sort after it.
  Task<Status> add_preceding_parts() {
    const std::string bound = builder_.get_lower_bound();
    std::vector<PartInfo> parts;
    for (std::size_t size = 1; size < std::min(bound.size(), kMaxNameSize + 1); ++size) {
      const bool is_in_prefix = size < query_.prefix.size();
      if (is_in_prefix ? bound[size] != '/' : static_cast<unsigned char>(bound[size]) > '/')
        continue;
      const ListOptions options{.prefix = bound.substr(0, size), .limit = 1};
      CO_ASSIGN_OR_RETURN(const auto first_parts, co_await listing_->list_range(options));
      for (const PartInfo& part : first_parts) {
        if (part.name == options.prefix && !s3::is_object_part(part)) parts.push_back(part);
      }
    }
    co_return co_await add_parts(parts);
  }

  Task<Status> add_parts(std::span<const PartInfo> parts) {
    std::vector<Task<Status>> manifest_reads;
    for (const PartInfo& part : parts) {
      if (s3::is_object_part(part)) {
        CO_ASSIGN_OR_RETURN(pending_[part.name], s3::describe_object(part));
      } else if (is_inside_common_prefix(part.name + '/')) {
        pending_.try_emplace(part.name + '/');
      } else if (part.is_conflicted) {
        for (const std::string& origin : part.origins) {
          CO_RETURN_IF_ERROR(co_await add_files(part, {.origin = origin}));
        }
      } else {
        manifest_reads.push_back(add_files(part, {}));
      }
    }
    for (const Status& status : co_await await_all(std::move(manifest_reads)))
      CO_RETURN_IF_ERROR(status);
    co_return Status();
  }

  [[nodiscard]] bool is_inside_common_prefix(const std::string& directory) const {
    return !query_.delimiter.empty() && directory >= builder_.get_lower_bound() &&
           directory.find(query_.delimiter, query_.prefix.size()) != std::string::npos;
  }

  Task<Status> add_files(PartInfo part, ReadOptions options) {
    CO_ASSIGN_OR_RETURN(const auto reader, co_await member_.open_part(table_, part.name, options));
    if (!part.is_conflicted && reader->get_info().content_hash != part.content_hash) {
      co_return make_error(ErrorCode::not_found, "part={} was replaced", part.name);
    }
    std::size_t added_count = 0;
    for (const FileInfo& file : reader->list_files()) {
      std::string key = fmt::format("{}/{}", part.name, file.path);
      if (key < builder_.get_lower_bound() || !key.starts_with(query_.prefix)) continue;
      pending_.try_emplace(std::move(key), describe_file(reader->get_info(), file));
      if (query_.delimiter.empty() && ++added_count > query_.max_key_count) break;
    }
    co_return Status();
  }

  void emit_keys(std::optional<std::string_view> last_key) {
    while (!is_full_ && !pending_.empty() && (!last_key || pending_.begin()->first <= *last_key)) {
      const auto entry = pending_.extract(pending_.begin());
      is_full_ = !builder_.add_key(entry.key(), entry.mapped());
    }
  }

  Member& member_;
  const std::string& table_;
  const s3::ListQuery& query_;
  /// The one state of the table that the page shows.
  std::shared_ptr<PartListing> listing_;
  s3::ListPageBuilder builder_;
  std::map<std::string, s3::ObjectInfo> pending_;
  bool is_full_ = false;
};

}  // namespace

// Skipping a dropped part would give a page with neither a merge's inputs nor its output.
Task<Result<s3::ListPage>> list_keys(Member& member, std::string table, s3::ListQuery query) {
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    KeyLister lister(member, table, query);
    Result<s3::ListPage> page = co_await lister.read_page();
    if (!has_error(page, ErrorCode::not_found)) co_return page;
  }
  co_return make_error(ErrorCode::overloaded, "table={} changed during each of {} listings", table,
                       kMaxAttemptCount);
}

}  // namespace blobpool::gateway
