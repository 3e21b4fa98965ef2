find_package(CLI11 REQUIRED)
blobpool_add_module(compact_pool blobpool_emulator blobpool_refs)
blobpool_add_program(compact-pool main.cc blobpool_compact_pool CLI11::CLI11
                     $<TARGET_NAME_IF_EXISTS:blobpool_allocator>)
