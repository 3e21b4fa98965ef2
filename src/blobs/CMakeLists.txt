find_library(ISAL_LIBRARY isal REQUIRED)
blobpool_add_module(blobs blobpool_format ${ISAL_LIBRARY})
