#pragma once

#include <string>

namespace blobpool::server {

struct GatewayKey {
  std::string access_key;
  std::string secret_key;
  bool is_read_only = false;
};

}  // namespace blobpool::server
