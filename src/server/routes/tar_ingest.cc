#include "server/routes/tar_ingest.h"

#include <absl/cleanup/cleanup.h>

#include "api/tar_parser.h"
#include "base/errors.h"

namespace blobpool::server {
namespace {

struct EventWriter {
  PartWriter& writer;

  Task<Status> operator()(api::TarFile file) const {
    return writer.begin_file(std::move(file.path));
  }

  Task<Status> operator()(Bytes bytes) const { return writer.append_bytes(std::move(bytes)); }

  Task<Status> operator()(api::TarHardLink link) const {
    const Status status = co_await writer.append_written_file(link.target_path);
    if (!has_error(status, ErrorCode::not_found)) co_return status;
    co_return make_error(ErrorCode::invalid_argument,
                         "the tar has a hard link to {:?}, which is not an earlier file in it",
                         link.target_path);
  }

  Task<Status> operator()(api::TarHole hole) const {
    static const Bytes zeros(std::string(kMiB, '\0'));
    for (std::uint64_t offset = 0; offset < hole.size; offset += zeros.size()) {
      CO_RETURN_IF_ERROR(co_await writer.append_bytes(zeros.get_slice(0, hole.size - offset)));
    }
    co_return Status();
  }
};

}  // namespace

Task<Status> write_tar_to_part(ByteSource& body, PartWriter& writer) {
  body.set_consumer(&writer);
  const absl::Cleanup remove_consumer = [&] { body.set_consumer(nullptr); };
  api::TarParser parser;
  const EventWriter event_writer{writer};
  while (true) {
    CO_ASSIGN_OR_RETURN(const Bytes input, co_await body.read_next());
    CO_ASSIGN_OR_RETURN(std::vector<api::TarEvent> events, parser.parse_next(input));
    for (api::TarEvent& event : events) {
      CO_RETURN_IF_ERROR(co_await std::visit(event_writer, std::move(event)));
    }
    if (input.empty()) co_return Status();
  }
}

}  // namespace blobpool::server
