#include "api/tar_writer.h"

#include <utility>

#include "api/libarchive.h"
#include "base/errors.h"

namespace blobpool::api {

TarWriter::TarWriter() : archive_(archive_write_new(), archive_write_free) {
  // The GNU format stores names of any length as they are, with no character set conversion.
  archive_write_set_format_gnutar(archive_.get());
  // Without blocking, libarchive passes the content's buffers through.
  archive_write_set_bytes_per_block(archive_.get(), 0);
  const auto write_block = [](archive*, void* context, const void* block, std::size_t size) {
    auto& writer = *static_cast<TarWriter*>(context);
    writer.output_.append(share_or_copy(writer.input_, {static_cast<const char*>(block), size}));
    return static_cast<la_ssize_t>(size);
  };
  BLOBPOOL_ASSERT(archive_write_open(archive_.get(), this, nullptr, write_block, nullptr) ==
                  ARCHIVE_OK);
}

// Otherwise libarchive would pad an unfinished file to its declared size.
TarWriter::~TarWriter() {
  if (remaining_file_size_ > 0) archive_write_fail(archive_.get());
}

void TarWriter::begin_file(const std::string& path, std::uint64_t size) {
  BLOBPOOL_ASSERT(remaining_file_size_ == 0);
  const std::unique_ptr<archive_entry, void (*)(archive_entry*)> entry(archive_entry_new(),
                                                                       archive_entry_free);
  archive_entry_set_pathname(entry.get(), path.c_str());
  archive_entry_set_mode(entry.get(), AE_IFREG | 0644);
  archive_entry_set_size(entry.get(), static_cast<la_int64_t>(size));
  BLOBPOOL_ASSERT(archive_write_header(archive_.get(), entry.get()) == ARCHIVE_OK);
  remaining_file_size_ = size;
}

void TarWriter::append_bytes(Bytes bytes) {
  BLOBPOOL_ASSERT(bytes.size() <= remaining_file_size_);
  remaining_file_size_ -= bytes.size();
  input_ = std::move(bytes);
  BLOBPOOL_ASSERT(std::cmp_equal(archive_write_data(archive_.get(), input_.data(), input_.size()),
                                 input_.size()));
}

void TarWriter::finish() {
  BLOBPOOL_ASSERT(remaining_file_size_ == 0);
  BLOBPOOL_ASSERT(archive_write_close(archive_.get()) == ARCHIVE_OK);
}

ByteChain TarWriter::take_output() { return std::exchange(output_, {}); }

}  // namespace blobpool::api
