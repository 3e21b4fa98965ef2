#pragma once

#define FUSE_USE_VERSION FUSE_MAKE_VERSION(3, 17)

#include <fuse3/fuse_lowlevel.h>  // IWYU pragma: export
