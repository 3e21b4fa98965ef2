// A tar is accepted, with the same content, however the network splits it.

#include "api/tar_parser.h"
#include "base/errors.h"
#include "fuzzer.h"

namespace blobpool {
namespace {

/// Returns the events as text, or nullopt if the tar is refused.
std::optional<std::string> describe_tar(std::string_view tar, std::size_t piece_size) {
  api::TarParser parser;
  std::string description;
  while (true) {
    const Bytes piece{std::string(tar.substr(0, piece_size))};
    tar.remove_prefix(piece.size());
    const auto events = parser.parse_next(piece);
    if (!events) return std::nullopt;
    for (const api::TarEvent& event : *events) {
      if (const auto* file = std::get_if<api::TarFile>(&event)) {
        BLOBPOOL_ASSERT(!file->path.starts_with('/') && !('/' + file->path + '/').contains("/../"));
        description += fmt::format("file {:?}", file->path);
      } else if (const auto* link = std::get_if<api::TarHardLink>(&event)) {
        description += fmt::format("link {:?}", link->target_path);
      } else if (const auto* hole = std::get_if<api::TarHole>(&event)) {
        description += fmt::format("hole {}", hole->size);
      } else {
        description += std::get<Bytes>(event).get_view();
      }
    }
    if (piece.empty()) return description;
  }
}

}  // namespace

void fuzz_input(std::string_view input) {
  BLOBPOOL_ASSERT(describe_tar(input, input.size()) ==
                  describe_tar(input, 100 + input.size() % 700));
}

}  // namespace blobpool
