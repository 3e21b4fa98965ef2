find_package(prometheus-cpp CONFIG REQUIRED)
blobpool_add_module(server blobpool_api blobpool_clickhouse blobpool_fuse blobpool_gateway
                    blobpool_member blobpool_sql_endpoint prometheus-cpp::core)
