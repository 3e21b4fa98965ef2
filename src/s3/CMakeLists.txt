find_package(pugixml REQUIRED)
blobpool_add_module(s3 blobpool_http pugixml::pugixml)
