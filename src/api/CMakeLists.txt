find_package(Boost REQUIRED COMPONENTS context)
# The shared library loads LZO, which is under the GPL. The tar code alone needs only libc.
find_library(ARCHIVE_LIBRARY libarchive.a REQUIRED)
blobpool_add_module(api blobpool_http Boost::context Boost::json ${ARCHIVE_LIBRARY}
                    utf8_range::utf8_validity)
# The tar writer shares an object file with an unused table of all other formats' writers.
target_link_options(blobpool_api INTERFACE LINKER:--gc-sections)
