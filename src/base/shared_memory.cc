#include "base/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/errors.h"

namespace blobpool {

Result<FileDescriptor> create_memory_file(const char* name, std::uint64_t size) {
  FileDescriptor file(::memfd_create(name, MFD_CLOEXEC));
  if (file && ::ftruncate(file.get(), static_cast<off_t>(size)) == 0) return file;
  return make_error(ErrorCode::internal, "cannot create the memory file={}: {}", name,
                    std::generic_category().message(errno));
}

std::shared_ptr<char> map_memory_file(int file, ByteRange range) {
  void* address = ::mmap(nullptr, range.length, PROT_READ | PROT_WRITE, MAP_SHARED, file,
                         static_cast<off_t>(range.offset));
  if (address == MAP_FAILED) throw std::bad_alloc();
  // A core dump would allocate every page of a sparse file.
  ::madvise(address, range.length, MADV_DONTDUMP);
  return {static_cast<char*>(address), [range](char* start) { ::munmap(start, range.length); }};
}

void clear_memory_file(int file, ByteRange range) {
  ::fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(range.offset),
              static_cast<off_t>(range.length));
}

}  // namespace blobpool
