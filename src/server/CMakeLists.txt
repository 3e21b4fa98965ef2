find_package(prometheus-cpp CONFIG REQUIRED)
blobpool_add_module(server blobpool_api $<TARGET_NAME_IF_EXISTS:blobpool_member> prometheus-cpp::core)
