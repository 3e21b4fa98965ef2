blobpool_add_module(http blobpool_base Boost::url OpenSSL::SSL)
