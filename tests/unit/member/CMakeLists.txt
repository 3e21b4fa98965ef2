blobpool_add_unit_test(member blobpool_member)

set(pool_directory ${CMAKE_CURRENT_BINARY_DIR}/format_v1_killed)
file(ARCHIVE_EXTRACT INPUT ${PROJECT_SOURCE_DIR}/tests/fixtures/format_v1_killed/objects.tar.xz
     DESTINATION ${pool_directory})
set_source_files_properties(migration_test.cc PROPERTIES
  COMPILE_DEFINITIONS POOL_DIRECTORY="${pool_directory}")
