cmake_minimum_required(VERSION 3.28...4.4)
project(embed_member LANGUAGES C CXX)

set(CMAKE_CXX_SCAN_FOR_MODULES OFF)

find_package(blobpool 0.1 REQUIRED)

add_executable(embed_member main.cc)
target_link_libraries(embed_member PRIVATE blobpool::blobpool)
