// Gives a member many refs quickly, through the public API. bench/common/fill_refs.py runs it.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/use_future.hpp>
#include <random>

#include "blobpool/member.h"

namespace blobpool::bench {
namespace {

constexpr std::size_t kStagingConcurrency = 64;
constexpr std::size_t kPartsPerCommit = 1000;

struct Arguments {
  StoreOptions storage;
  MemberOptions member{.is_gc_enabled = false};
  std::uint64_t ref_count = 0;
  std::uint64_t table_count = 0;
  /// The refs of one leaf then almost never share hashes, so they compress no better than real
  /// ones.
  std::size_t content_count = 4096;
};

template <typename T>
T get_value(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(result).value();
}

using Contents = std::vector<std::shared_ptr<const StagedPart>>;

Task<> stage_contents(Member& member, const Arguments& arguments, Contents& contents) {
  while (contents.size() < arguments.content_count) {
    const std::size_t index = contents.size();
    contents.emplace_back();
    const auto writer = get_value(co_await member.begin_part());
    get_value(co_await writer->begin_file("data.bin"));
    get_value(
        co_await writer->append_bytes(Bytes(fmt::format("{} {}", arguments.member.name, index))));
    auto content = get_value(co_await writer->finish());
    contents[index] = std::move(content);
  }
}

Task<> insert_parts(Member& member, const Arguments& arguments, const Contents& contents) {
  std::mt19937_64 random(std::hash<std::string>()(arguments.member.name));
  std::vector<std::uint64_t> block_numbers(arguments.table_count);
  for (std::uint64_t count = 0; count < arguments.ref_count;) {
    CommitRequest request;
    for (; count < arguments.ref_count && request.operations.size() < kPartsPerCommit; ++count) {
      const std::size_t table = random() % block_numbers.size();
      request.operations.emplace_back(
          InsertOperation{fmt::format("{}_{}", arguments.member.name, table),
                          fmt::format("all_{0}_{0}_0", ++block_numbers[table]),
                          contents[random() % contents.size()]});
    }
    get_value(co_await member.commit(std::move(request)));
  }
}

void fill_refs(const Arguments& arguments) {
  boost::asio::io_context context;
  const auto run_tasks = [&](std::size_t count, const std::function<Task<>()>& make_task) {
    std::vector<std::future<void>> results;
    while (results.size() < count) {
      results.push_back(boost::asio::co_spawn(context, make_task(), boost::asio::use_future));
    }
    context.restart();
    context.run();
    for (std::future<void>& result : results) result.get();
  };
  const auto member = get_value(Member::open(arguments.storage, arguments.member));
  Contents contents;
  run_tasks(1, [&]() -> Task<> { get_value(co_await member->wait_until_live(60s)); });
  run_tasks(kStagingConcurrency, [&] { return stage_contents(*member, arguments, contents); });
  run_tasks(1, [&] { return insert_parts(*member, arguments, contents); });
  contents.clear();
  run_tasks(1, [&]() -> Task<> { get_value(co_await member->release(10s)); });
}

}  // namespace
}  // namespace blobpool::bench

int main(int argc, char** argv) try {
  blobpool::bench::Arguments arguments;
  CLI::App app;
  app.add_option("--pool", arguments.storage.pool_url)->required();
  app.add_option("--endpoint", arguments.storage.endpoint)->required();
  app.add_option("--member", arguments.member.name)->required();
  app.add_option("--ref-count", arguments.ref_count)->required();
  app.add_option("--table-count", arguments.table_count)->required()->check(CLI::PositiveNumber);
  app.add_option("--content-count", arguments.content_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  blobpool::bench::fill_refs(arguments);
} catch (const std::exception& error) {
  fmt::println(stderr, "{}", error.what());
  return 1;
}
