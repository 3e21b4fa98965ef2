# Read by find_package(blobpool). Defines the target blobpool::blobpool.
include(${CMAKE_CURRENT_LIST_DIR}/dependencies.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/blobpoolTargets.cmake)
