blobpool_add_program(emulator-load main.cc blobpool_emulator blobpool_store)
