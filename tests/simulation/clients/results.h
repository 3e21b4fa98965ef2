#pragma once

#include <string>

#include "base/errors.h"

namespace blobpool::simulation {

inline bool is_name_error(const Error& error) {
  return error.code == ErrorCode::not_found || error.code == ErrorCode::conflict;
}

template <typename T>
Status get_status(const Result<T>& result) {
  return result.transform([](const T&) {});
}

template <typename T>
std::string describe_result(const Result<T>& result) {
  return result ? "ok" : format_as(result.error());
}

}  // namespace blobpool::simulation
