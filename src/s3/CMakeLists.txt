find_package(pugixml REQUIRED)
blobpool_add_module(s3 blobpool_http pugixml::pugixml)
find_package(aws-crt-cpp REQUIRED)
target_link_libraries(blobpool_s3 PRIVATE AWS::aws-crt-cpp)
