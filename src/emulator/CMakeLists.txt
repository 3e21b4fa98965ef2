find_package(CLI11 REQUIRED)
blobpool_add_module(emulator blobpool_s3 blobpool_store absl::crc32c)
blobpool_add_program(s3-emulator server/main.cc blobpool_emulator CLI11::CLI11)
