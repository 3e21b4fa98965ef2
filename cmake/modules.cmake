# Compiler options that every target shares.
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
add_compile_definitions(BLOBPOOL_VERSION="${PROJECT_VERSION}")
if(CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  add_compile_options(-gline-tables-only -fno-omit-frame-pointer)
  add_link_options(-fuse-ld=lld)
endif()
if(BLOBPOOL_SANITIZERS)
  add_compile_options(-fsanitize=${BLOBPOOL_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${BLOBPOOL_SANITIZERS})
  # Keeps the layout of Abseil's hash tables equal to that in the prebuilt libraries.
  add_compile_definitions(NDEBUG_SANITIZER)
endif()
if(BLOBPOOL_SANITIZERS MATCHES "address")
  # A recycled coroutine frame would hide a use after free.
  add_compile_definitions(BOOST_ASIO_DISABLE_AWAITABLE_FRAME_RECYCLING)
  # Annotates the unused capacity of each std::vector, for the container-overflow check.
  add_compile_definitions(_GLIBCXX_SANITIZE_VECTOR)
  include_directories(BEFORE ${PROJECT_SOURCE_DIR}/cmake/address_sanitizer)
endif()

# Builds everything that clang-tidy reads apart from the sources.
add_custom_target(generated_sources)

# Compiles `target` with the precompiled header of src/base.
function(blobpool_use_precompiled_header target)
  target_precompile_headers(${target} REUSE_FROM blobpool_base)
endfunction()

# Defines the static library blobpool_<name> from the sources under the current directory, except
# files named *main.cc. The remaining arguments are the libraries that it links.
function(blobpool_add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "main\\.cc$")
  add_library(blobpool_${name} STATIC ${sources})
  target_link_libraries(blobpool_${name} PUBLIC ${ARGN})
  if(NOT name STREQUAL "base")
    blobpool_use_precompiled_header(blobpool_${name})
  endif()
endfunction()

# Defines the program `name` from one source file. The remaining arguments are libraries.
function(blobpool_add_program name source)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE ${ARGN})
  blobpool_use_precompiled_header(${name})
endfunction()

# Defines the GoogleTest program <name>_test from the sources in the current directory.
function(blobpool_add_unit_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE blobpool_test_support GTest::gmock_main ${ARGN})
  blobpool_use_precompiled_header(${name}_test)
  set_property(TARGET ${name}_test PROPERTY TEST_LAUNCHER
    env AWS_EC2_METADATA_DISABLED=true AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test-secret)
  # CTest runs each case as a process, so that the long cases of one program run in parallel.
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST
                       DISCOVERY_TIMEOUT 120)
endfunction()

# Adds the code generated from the .proto files under this directory to `target`. Include it by its
# path under src/, as in "format/log.pb.h".
function(blobpool_add_protos target)
  file(GLOB_RECURSE protos CONFIGURE_DEPENDS *.proto)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  foreach(proto ${protos})
    file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${proto})
    string(REGEX REPLACE "\\.proto$" "" stem ${stem})
    set(outputs ${output_directory}/${stem}.pb.cc ${output_directory}/${stem}.pb.h)
    add_custom_command(OUTPUT ${outputs} DEPENDS ${protos}
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${output_directory} ${proto})
    set_source_files_properties(${outputs} PROPERTIES COMPILE_OPTIONS -w SKIP_PRECOMPILE_HEADERS ON)
    target_sources(${target} PRIVATE ${outputs})
    list(APPEND all_outputs ${outputs})
  endforeach()
  add_custom_target(${target}_protos DEPENDS ${all_outputs})
  add_dependencies(${target} ${target}_protos)
  add_dependencies(generated_sources ${target}_protos)
  target_include_directories(${target} SYSTEM PUBLIC $<BUILD_INTERFACE:${output_directory}>)
endfunction()
