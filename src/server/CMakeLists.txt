find_package(prometheus-cpp CONFIG REQUIRED)
blobpool_add_module(server blobpool_api blobpool_clickhouse blobpool_fuse blobpool_gateway
                    blobpool_member prometheus-cpp::core)
