find_package(Boost REQUIRED COMPONENTS context)
find_package(LibArchive REQUIRED)
blobpool_add_module(api blobpool_http Boost::context Boost::json LibArchive::LibArchive
                    utf8_range::utf8_validity)
