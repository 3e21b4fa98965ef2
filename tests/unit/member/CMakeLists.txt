find_package(LibArchive REQUIRED)
blobpool_add_unit_test(member blobpool_member LibArchive::LibArchive)
set_source_files_properties(migration_test.cc PROPERTIES
  COMPILE_DEFINITIONS FIXTURES_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/fixtures")
