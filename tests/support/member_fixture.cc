#include "support/member_fixture.h"

#include "base/concurrency.h"
#include "base/log.h"
#include "pool/pool.h"

namespace blobpool::testing {

MemberFixture::Process::Process(MemberFixture& fixture, const std::string& name)
    : runtime(fixture.time.add_runtime()),
      store(fixture.add_store(runtime, name)),
      fixture_(fixture) {}

Task<Result<Bytes>> MemberFixture::Process::exchange_message(std::string address, Bytes message,
                                                             TimePoint deadline) {
  co_await runtime.sleep_for(200us);
  const Process& peer = *fixture_.processes_by_address_.at(address);
  const Future<Result<Bytes>> reply(runtime);
  if (!peer.is_unreachable) {
    runtime.spawn([&peer, message, reply]() -> Task<> {
      reply.set_value(co_await peer.member->handle_peer_message(message));
    });
  }
  if (co_await reply.wait(deadline) &&
      (reply.get_value() ||
       (has_error(reply.get_value(), ErrorCode::not_mounted) && !peer.runtime.is_stopped())))
    co_return reply.get_value();
  co_return make_error(ErrorCode::storage_unavailable, "no reply from peer={}", address);
}

MemberFixture::MemberFixture(const PoolSettings& settings, std::uint64_t seed,
                             const emulator::SimulatedBucketOptions& bucket_options)
    : StoreFixture(seed, bucket_options) {
  set_log_level(LogLevel::off);
  time.run(Pool::initialize(runtime, store, std::string(kLocation), settings, kNoDeadline)).value();
}

MemberFixture::Process& MemberFixture::start_process(MemberOptions options, std::string disk,
                                                     const std::string& access_key) {
  Process& process = processes_.emplace_back(*this, access_key.empty() ? options.name : access_key);
  if (options.advertised_url.empty())
    options.advertised_url = fmt::format("process-{}", processes_.size());
  processes_by_address_[options.advertised_url] = &process;
  if (!disk.empty())
    process.registers = registers_by_disk.try_emplace(disk, process.registers).first->second;
  process.member =
      create_member({process.runtime, process.store, process, std::string(kLocation),
                     std::move(disk), tuning, std::make_shared<DiskQueue>(), process.registers},
                    std::move(options))
          .value();
  return process;
}

MemberFixture::Process& MemberFixture::start_live_member(std::string name,
                                                         std::vector<FollowRule> follow_rules,
                                                         std::string disk) {
  Process& process = start_process(
      {.name = std::move(name), .follow_rules = std::move(follow_rules), .is_gc_enabled = false},
      std::move(disk));
  BLOBPOOL_ASSERT(time.run(process.member->wait_until_live(60s)).has_value());
  return process;
}

Result<CommitResult> MemberFixture::commit(const Process& process,
                                           std::vector<Operation> operations,
                                           std::string idempotency_key) {
  return time.run(process.member->commit({std::move(operations), std::move(idempotency_key)}));
}

Result<CommitResult> MemberFixture::insert_part(const Process& process, std::string table,
                                                std::string part, Files files) {
  return time.run(
      testing::insert_part(*process.member, std::move(table), std::move(part), std::move(files)));
}

Result<Files> MemberFixture::read_part(const Process& process, std::string table,
                                       std::string part) {
  return time.run(testing::read_part(*process.member, std::move(table), std::move(part)));
}

std::set<std::string> MemberFixture::list_part_names(const Process& process, std::string table) {
  std::set<std::string> names;
  for (PartInfo& part : time.run(process.member->list_parts(std::move(table), {})).value()) {
    names.insert(std::move(part.name));
  }
  return names;
}

Task<Result<std::shared_ptr<const StagedPart>>> stage_part(Member& member, Files files) {
  CO_ASSIGN_OR_RETURN(const auto writer, co_await member.begin_part());
  for (auto& [path, content] : files) {
    CO_RETURN_IF_ERROR(co_await writer->begin_file(path));
    CO_RETURN_IF_ERROR(co_await writer->append_bytes(Bytes(std::move(content))));
  }
  co_return co_await writer->finish();
}

Task<Result<CommitResult>> insert_part(Member& member, std::string table, std::string part,
                                       Files files) {
  CO_ASSIGN_OR_RETURN(auto content, co_await stage_part(member, std::move(files)));
  CommitRequest request;
  request.operations.emplace_back(
      InsertOperation{std::move(table), std::move(part), std::move(content)});
  co_return co_await member.commit(std::move(request));
}

Task<Result<Files>> read_part(Member& member, std::string table, std::string part,
                              ReadOptions options) {
  CO_ASSIGN_OR_RETURN(
      const auto reader,
      co_await member.open_part(std::move(table), std::move(part), std::move(options)));
  Files files;
  for (const auto& [path, size] : reader->list_files()) {
    CO_ASSIGN_OR_RETURN(const auto source, reader->read_file(path, {0, size}));
    CO_ASSIGN_OR_RETURN(const ByteChain content, co_await read_all(*source, size));
    files[path] = content.flatten().get_view();
  }
  co_return files;
}

}  // namespace blobpool::testing
