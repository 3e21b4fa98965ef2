blobpool_add_module(mount_simulation blobpool_mount_support blobpool_simulation)

file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/recordings.tar.xz DESTINATION recordings)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS recordings.tar.xz)
set_property(SOURCE recording.cc PROPERTY COMPILE_DEFINITIONS
             BLOBPOOL_RECORDING_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}/recordings")
