find_package(CLI11 REQUIRED)

blobpool_add_module(simulation blobpool_member blobpool_emulator blobpool_test_support)
target_include_directories(blobpool_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)

# A second build of only those product sources that name a SafetyRule. Its objects precede the static
# libraries on the link line, so the linker takes them instead of the libraries' members.
file(GLOB_RECURSE product_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.cc)
set(switchable_sources)
foreach(source ${product_sources})
  file(STRINGS ${source} rule_line REGEX "SafetyRule::" LIMIT_COUNT 1)
  if(rule_line)
    list(APPEND switchable_sources ${source})
  endif()
endforeach()
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS
             ${PROJECT_SOURCE_DIR}/src/base/safety_rule.h ${switchable_sources})
add_library(blobpool_safety_switches OBJECT ${switchable_sources})
target_compile_definitions(blobpool_safety_switches PRIVATE BLOBPOOL_SAFETY_SWITCHES)
target_link_libraries(blobpool_safety_switches PRIVATE blobpool_member)
blobpool_use_precompiled_header(blobpool_safety_switches)
add_dependencies(blobpool_simulation blobpool_safety_switches)
target_sources(blobpool_simulation INTERFACE $<TARGET_OBJECTS:blobpool_safety_switches>)

blobpool_add_program(blobpool-simulator main.cc blobpool_mount_simulation CLI11::CLI11)

add_test(NAME simulator COMMAND blobpool-simulator --probes)
add_test(NAME mount_simulator COMMAND blobpool-simulator --mount --probes)
