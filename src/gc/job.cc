#include "gc/job.h"

namespace blobpool::gc {
namespace {

constexpr Duration kRequestTimeout = 20s;

}  // namespace

bool is_damage_error(const Error& error) {
  return error.code == ErrorCode::corrupt || error.code == ErrorCode::not_found ||
         error.code == ErrorCode::unproven;
}

bool is_unreadable_error(const Error& error) {
  return is_damage_error(error) || error.code == ErrorCode::unsupported;
}

RequestOptions make_request_options(Pool& pool, RequestClass request_class) {
  return {request_class, pool.get_runtime().get_time() + kRequestTimeout};
}

Status Job::check_active() const {
  return options_.check_active ? options_.check_active() : Status();
}

void Job::begin_phase(std::string phase, std::uint64_t total_count) {
  progress_ = {std::move(phase), 0, total_count};
  add_progress(0);
}

void Job::add_progress(std::uint64_t done_count) {
  progress_.done_count += done_count;
  if (options_.observe_progress) options_.observe_progress(progress_);
}

}  // namespace blobpool::gc
