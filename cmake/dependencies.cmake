# What the embeddable libraries link. find_package(blobpool) reads this file too. A dependency of
# the programs alone belongs in its module's CMakeLists.txt.
find_package(Threads REQUIRED)
find_package(Boost 1.91 CONFIG REQUIRED COMPONENTS json url)
find_package(OpenSSL REQUIRED)
find_package(absl REQUIRED)
find_package(aws-crt-cpp REQUIRED)
find_package(Protobuf CONFIG REQUIRED)
find_package(fmt REQUIRED)
find_package(pugixml REQUIRED)
find_package(spdlog REQUIRED)
find_package(utf8_range REQUIRED)
find_package(zstd REQUIRED)
find_library(XXHASH_LIBRARY xxhash REQUIRED)
