find_library(ISAL_LIBRARY isal REQUIRED)
blobpool_add_module(blobs blobpool_format blobpool_store absl::crc32c ${ISAL_LIBRARY})
