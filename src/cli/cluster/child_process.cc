#include "cli/cluster/child_process.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/process/v2/environment.hpp>
#include <boost/process/v2/process.hpp>
#include <boost/process/v2/stdio.hpp>
#include <cerrno>
#include <csignal>
#include <cstdio>

namespace blobpool::cli {
namespace {

namespace process = boost::process::v2;

/// A Boost.Process initializer, which runs between fork and exec.
struct TieToParent {
  template <typename... Arguments>
  boost::system::error_code on_exec_setup(Arguments&&... /*arguments*/) const {
    if (setpgid(0, 0) == 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0) return {};
    return {errno, boost::system::system_category()};
  }
};

std::vector<std::string> merge_environment(std::map<std::string, std::string> variables) {
  for (const auto& variable : process::environment::current()) {
    variables.try_emplace(variable.key().string(), variable.value().string());
  }
  std::vector<std::string> assignments;
  for (const auto& [name, value] : variables) assignments.push_back(name + '=' + value);
  return assignments;
}

}  // namespace

struct ChildProcess::State {
  boost::asio::io_context context;
  process::process child{context};
};

ChildProcess::ChildProcess(const ProcessSpecification& specification)
    : state_(std::make_unique<State>()) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> log_file(
      std::fopen(specification.log_path.c_str(), "ae"), std::fclose);
  if (!log_file) throw std::system_error(errno, std::generic_category(), specification.log_path);
  const std::vector<std::string> arguments(specification.command.begin() + 1,
                                           specification.command.end());
  const std::vector<std::string> environment = merge_environment(specification.environment);
  try {
    state_->child = process::process(
        state_->context, specification.command.front(), arguments,
        process::process_stdio{.in = nullptr, .out = log_file.get(), .err = log_file.get()},
        process::process_environment(environment), TieToParent());
  } catch (const boost::system::system_error& error) {
    throw std::system_error(error.code(), "cannot start " + specification.command.front());
  }
  pid_ = state_->child.id();
}

// Boost.Process kills and reaps a child that is still running.
ChildProcess::~ChildProcess() = default;

bool ChildProcess::is_running() {
  boost::system::error_code error;
  return state_->child.running(error);
}

void ChildProcess::request_stop() {
  boost::system::error_code error;
  if (is_running()) state_->child.request_exit(error);
}

}  // namespace blobpool::cli
