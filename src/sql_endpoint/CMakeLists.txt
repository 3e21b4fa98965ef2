find_package(ZLIB REQUIRED)
find_library(LZ4_LIBRARY lz4 REQUIRED)
blobpool_add_module(sql_endpoint blobpool_clickhouse blobpool_member ZLIB::ZLIB ${LZ4_LIBRARY})
