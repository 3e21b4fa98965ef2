find_package(CLI11 CONFIG REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(indicators REQUIRED)
find_package(Boost REQUIRED COMPONENTS process)
blobpool_add_module(cli blobpool_server blobpool_load_generator Boost::process
                    CLI11::CLI11 tomlplusplus::tomlplusplus indicators::indicators)
blobpool_add_program(blobpool main.cc blobpool_cli)

# A sanitizer needs its own allocator.
if(NOT BLOBPOOL_SANITIZERS)
  find_package(mimalloc CONFIG REQUIRED)
  add_library(blobpool_allocator OBJECT allocator_main.cc)
  target_link_libraries(blobpool_allocator PUBLIC blobpool_base mimalloc)
  # glibc grows a heap under the process's mmap lock, for which the emulator's accept thread would
  # wait for seconds while hundreds of threads receive a backlog.
  foreach(program blobpool s3-emulator)
    target_link_libraries(${program} PRIVATE blobpool_allocator)
  endforeach()
endif()
