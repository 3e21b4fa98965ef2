// Embeds a member of an existing pool, inserts a part and reads it back.
// Usage: embed_member POOL_URL ENDPOINT STATE_DIRECTORY

#include <blobpool/member.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/use_future.hpp>
#include <iostream>
#include <stdexcept>
#include <string>

namespace {

using namespace std::chrono_literals;
using blobpool::Member;
using blobpool::Task;

/// A database would retry the errors for which is_transient() is true.
template <typename T>
T get_value(blobpool::Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(result).value();
}

Task<> insert_part(Member& member) {
  const auto writer = get_value(co_await member.begin_part());
  get_value(co_await writer->begin_file("greeting.txt"));
  get_value(co_await writer->append_bytes(blobpool::Bytes("Hello from an embedded member")));

  blobpool::CommitRequest request;
  request.operations.emplace_back(blobpool::InsertOperation{
      .table = "events", .part = "all_1_1_0", .content = get_value(co_await writer->finish())});
  get_value(co_await member.commit(std::move(request)));
}

Task<> print_part(Member& member) {
  const auto part = get_value(co_await member.open_part("events", "all_1_1_0", {}));
  for (const blobpool::FileInfo& file : part->list_files()) {
    const auto source = get_value(part->read_file(file.path, {.offset = 0, .length = file.size}));
    const auto content = get_value(co_await blobpool::read_all(*source, file.size));
    std::cout << file.path << ": " << content.flatten().get_view() << '\n';
  }
}

Task<> run_member(Member& member) {
  get_value(co_await member.wait_until_live(60s));
  co_await insert_part(member);
  co_await print_part(member);
  get_value(co_await member.release(10s));
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 4) throw std::runtime_error("usage: embed_member POOL_URL ENDPOINT STATE_DIRECTORY");

  boost::asio::io_context context;
  const auto member = get_value(Member::open({.pool_url = argv[1], .endpoint = argv[2]},
                                             {.name = "embedded", .state_directory = argv[3]}));
  auto completion = boost::asio::co_spawn(context, run_member(*member), boost::asio::use_future);
  context.run();
  completion.get();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
