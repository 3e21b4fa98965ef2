cmake_minimum_required(VERSION 3.29...4.4)
project(blobpool VERSION 0.2.0 LANGUAGES C CXX)

if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 15)
  message(FATAL_ERROR "g++ ${CMAKE_CXX_COMPILER_VERSION} is not supported: g++ 12 miscompiles "
                      "coroutines. Use clang 21 or g++ 15; `make build` installs them.")
endif()

option(BLOBPOOL_BUILD_TESTS "Build the unit tests and the simulator" ON)
set(BLOBPOOL_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

# Each module depends only on modules that precede it.
foreach(directory base http api s3 format store pool blobs refs replication gc maintenance upgrade
                  member gateway filesystem fuse clickhouse sql_endpoint server emulator load_generator cli)
  add_subdirectory(src/${directory})
endforeach()

include(cmake/install.cmake)

if(BLOBPOOL_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(bench/compact_pool)
  add_subdirectory(bench/emulator_load)
  add_subdirectory(bench/fill_refs)
endif()
