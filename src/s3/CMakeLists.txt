blobpool_add_module(s3 blobpool_http pugixml::pugixml)
target_link_libraries(blobpool_s3 PRIVATE AWS::aws-crt-cpp AWS::aws-checksums
                      utf8_range::utf8_validity)
