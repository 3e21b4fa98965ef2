blobpool_add_module(format blobpool_base protobuf::libprotobuf zstd::libzstd_shared)
blobpool_add_protos(blobpool_format)
