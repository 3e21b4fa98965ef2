#pragma once

#define FUSE_USE_VERSION FUSE_MAKE_VERSION(3, 17)

#include <fuse3/fuse_lowlevel.h>  // IWYU pragma: export

#include <array>
#include <memory>
#include <string>

namespace blobpool::fuse {

using SessionPointer = std::unique_ptr<fuse_session, void (*)(fuse_session*)>;

/// Returns nullptr if `mount_options` are invalid.
inline SessionPointer make_session(std::string mount_options, const fuse_lowlevel_ops& handlers,
                                   void* context) {
  std::string program = "blobpool";
  std::array words{program.data(), mount_options.insert(0, "-o").data()};
  fuse_args arguments{words.size(), words.data(), 0};
  fuse_session* session = fuse_session_new(&arguments, &handlers, sizeof(handlers), context);
  fuse_opt_free_args(&arguments);
  return {session, fuse_session_destroy};
}

}  // namespace blobpool::fuse
