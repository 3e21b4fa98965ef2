blobpool_add_unit_test(upgrade blobpool_member)

foreach(name format_v1_killed v2_backup v2_dropped_replica v2_dropped_writer v2_failover
             v2_promotions v2_unaccepted_handover)
  file(ARCHIVE_EXTRACT INPUT ${PROJECT_SOURCE_DIR}/tests/fixtures/${name}/objects.tar.xz
       DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/pools/${name})
endforeach()
set_source_files_properties(upgrade_test.cc PROPERTIES
  COMPILE_DEFINITIONS POOLS_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}/pools")
