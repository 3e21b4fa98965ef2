find_package(CLI11 REQUIRED)

blobpool_add_module(simulation blobpool_member blobpool_emulator)
target_include_directories(blobpool_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
blobpool_add_program(blobpool-simulator main.cc blobpool_simulation CLI11::CLI11)

add_test(NAME simulator COMMAND blobpool-simulator --probes)
