#pragma once

// The list prices of one request to S3 Standard in us-east-1. A DELETE is free.

namespace blobpool::s3 {

/// Of a PUT or a LIST.
inline constexpr double kWritePriceUsd = 5e-6;
/// Of a GET or a HEAD.
inline constexpr double kReadPriceUsd = 0.4e-6;

}  // namespace blobpool::s3
