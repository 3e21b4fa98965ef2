find_package(CLI11 CONFIG REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(indicators REQUIRED)
find_package(Boost REQUIRED COMPONENTS process)
blobpool_add_module(cli blobpool_server blobpool_bench Boost::process
                    CLI11::CLI11 tomlplusplus::tomlplusplus indicators::indicators)
blobpool_add_program(blobpool main.cc blobpool_cli)

# glibc's malloc takes a third of a busy writer's member thread (journal/allocator.md). A sanitizer
# needs its own allocator.
if(NOT BLOBPOOL_SANITIZERS)
  find_library(TCMALLOC_LIBRARY tcmalloc_minimal REQUIRED)
  target_sources(blobpool PRIVATE tcmalloc_main.cc)
  target_link_libraries(blobpool PRIVATE ${TCMALLOC_LIBRARY})
endif()
