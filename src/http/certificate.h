#pragma once

#include <string>

#include "blobpool/result.h"

namespace blobpool::http {

/// Writes a self-signed certificate and its key to the PEM file `path`, for a server on loopback.
/// `subject_alternative_name` is in OpenSSL's syntax, such as "IP:127.0.0.1" or "DNS:localhost".
Status write_self_signed_certificate(const std::string& path,
                                     const std::string& subject_alternative_name);

}  // namespace blobpool::http
