find_library(FUSE_LIBRARY fuse3 REQUIRED)
blobpool_add_module(fuse blobpool_filesystem ${FUSE_LIBRARY})
