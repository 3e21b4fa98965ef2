# Installs the programs, the public headers, and the static libraries behind blobpool::blobpool.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/blobpool)
set(embedded_libraries base http s3 format store pool blobs refs replication gc maintenance upgrade
                       member)
list(TRANSFORM embedded_libraries PREPEND blobpool_)

add_library(blobpool_library INTERFACE)
set_target_properties(blobpool_library PROPERTIES EXPORT_NAME blobpool)
target_compile_features(blobpool_library INTERFACE cxx_std_23)
target_link_libraries(blobpool_library INTERFACE blobpool_member)
add_library(blobpool::blobpool ALIAS blobpool_library)

install(TARGETS blobpool s3-emulator)
install(TARGETS blobpool_library ${embedded_libraries} EXPORT blobpool_targets
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/blobpool TYPE INCLUDE)
install(EXPORT blobpool_targets NAMESPACE blobpool:: FILE blobpoolTargets.cmake
        DESTINATION ${package_directory})

write_basic_package_version_file(blobpoolConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/blobpoolConfig.cmake cmake/dependencies.cmake
              ${PROJECT_BINARY_DIR}/blobpoolConfigVersion.cmake
        DESTINATION ${package_directory})
