blobpool_add_module(test_support blobpool_base blobpool_emulator blobpool_gc GTest::gmock)
target_include_directories(blobpool_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
