find_package(CLI11 REQUIRED)
blobpool_add_program(fill-refs main.cc blobpool_member CLI11::CLI11)
