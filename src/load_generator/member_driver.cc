#include "load_generator/member_driver.h"

#include "api/tar_writer.h"

namespace blobpool::bench {
namespace {

ByteChain generate_tar(const PartContent& content) {
  api::TarWriter tar;
  for (const GeneratedFile& file : content.list_files()) {
    tar.begin_file(file.path, file.size);
    for (const Bytes& segment : file.generate_range({0, file.size}).get_segments()) {
      tar.append_bytes(segment);
    }
  }
  tar.finish();
  return tar.take_output();
}

}  // namespace

Task<Result<std::string>> MemberDriver::insert_part(PartName name, PartContent content,
                                                    std::vector<std::string> replaced_parts) {
  CO_ASSIGN_OR_RETURN(api::WriteResult result,
                      co_await client_.insert_part(
                          {.table = std::move(name.table),
                           .part = std::move(name.part),
                           .make_body = [content] { return http::Body{generate_tar(content)}; },
                           .replaced_parts = std::move(replaced_parts)}));
  co_return std::move(result.position);
}

Task<Result<ByteChain>> MemberDriver::read_range(PartName name, std::string path, ByteRange range,
                                                 std::string min_position) {
  CO_ASSIGN_OR_RETURN(const api::FileContent content,
                      co_await client_.read_file({.table = std::move(name.table),
                                                  .part = std::move(name.part),
                                                  .path = std::move(path),
                                                  .range = range,
                                                  .min_position = std::move(min_position)}));
  co_return co_await read_all(*content.stream, content.size);
}

Task<Result<std::string>> EmbeddedMemberDriver::insert_part(
    PartName name, PartContent content, std::vector<std::string> replaced_parts) {
  CO_ASSIGN_OR_RETURN(const auto writer, co_await member_.begin_part(name.table));
  writer->set_expected_size(content.size);
  for (const GeneratedFile& file : content.list_files()) {
    CO_RETURN_IF_ERROR(co_await writer->begin_file(file.path));
    const ByteChain bytes = file.generate_range({0, file.size});
    for (const Bytes& segment : bytes.get_segments()) {
      CO_RETURN_IF_ERROR(co_await writer->append_bytes(segment));
    }
  }
  CO_ASSIGN_OR_RETURN(auto staged, co_await writer->finish());
  CommitRequest request;
  for (std::string& part : replaced_parts) {
    request.operations.emplace_back(DropOperation{name.table, std::move(part)});
  }
  request.operations.emplace_back(InsertOperation{name.table, name.part, std::move(staged)});
  CO_ASSIGN_OR_RETURN(CommitResult result, co_await member_.commit(std::move(request)));
  co_return std::move(result.position);
}

Task<Result<ByteChain>> EmbeddedMemberDriver::read_range(PartName name, std::string path,
                                                         ByteRange range,
                                                         std::string min_position) {
  CO_ASSIGN_OR_RETURN(const auto reader,
                      co_await member_.open_part(name.table, name.part, {std::move(min_position)}));
  CO_ASSIGN_OR_RETURN(const auto stream, reader->read_file(path, range));
  co_return co_await read_all(*stream, range.length);
}

}  // namespace blobpool::bench
