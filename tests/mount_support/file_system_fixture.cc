#include "mount_support/file_system_fixture.h"

#include "filesystem/journal/previous_journal.h"

namespace blobpool::filesystem {

Task<FileResult<NodeStatus>> MountedMember::find_path(std::string path) {
  if (path.empty()) co_return NodeStatus{kRootInode, {NodeType::directory}};
  CO_ASSIGN_OR_RETURN(EntryName entry, co_await find_parent(std::move(path)));
  co_return co_await kernel.run_call(
      [&](FileSystem& served, CallId /*id*/) { return served.find_entry(entry); });
}

Task<FileResult<EntryName>> MountedMember::find_parent(std::string path) {
  const std::filesystem::path parsed(path);
  CO_ASSIGN_OR_RETURN(const NodeStatus parent, co_await find_path(parsed.parent_path()));
  co_return EntryName{parent.inode, parsed.filename()};
}

Task<FileStatus> MountedMember::make_directories(std::string path) {
  if (co_await find_path(path)) co_return FileStatus();
  CO_RETURN_IF_ERROR(co_await make_directories(std::filesystem::path(path).parent_path()));
  CO_ASSIGN_OR_RETURN(const EntryName entry, co_await find_parent(path));
  const auto created = co_await kernel.run_call([&](FileSystem& served, CallId id) {
    return served.create_entry(entry, NodeType::directory, kDefaultDirectoryMode, thread, {}, id);
  });
  co_return created.error_or(0) == EEXIST ? FileStatus() : to_status(created);
}

Task<FileResult<NodeStatus>> MountedMember::create_file(std::string path) {
  if (const auto existing = co_await find_path(path)) {
    co_return co_await file_system->open_node(existing->inode, OpenMode::write);
  }
  CO_ASSIGN_OR_RETURN(const EntryName entry, co_await find_parent(path));
  co_return co_await file_system->create_entry(entry, NodeType::file, kDefaultFileMode, thread);
}

Task<FileStatus> MountedMember::write_file(std::string path, std::string content, bool is_append) {
  CO_ASSIGN_OR_RETURN(const NodeStatus file, co_await create_file(std::move(path)));
  const std::uint64_t start = is_append ? file.size : 0;
  CO_RETURN_IF_ERROR(co_await file_system->set_attributes(
      file.inode, {.size = start, .is_open_for_writing = true}));
  const Bytes bytes(std::move(content));
  for (std::uint64_t offset = 0; offset < bytes.size(); offset += kMiB) {
    CO_RETURN_IF_ERROR(co_await file_system->write_file(file.inode, start + offset,
                                                        bytes.get_slice(offset, kMiB)));
  }
  file_system->close_node(file.inode, OpenMode::write);
  co_return FileStatus();
}

Task<FileStatus> MountedMember::write_directory(std::string path, Files files) {
  CO_RETURN_IF_ERROR(co_await make_directories(path));
  for (auto& [name, content] : files) {
    CO_RETURN_IF_ERROR(co_await write_file(fmt::format("{}/{}", path, name), std::move(content)));
  }
  co_return FileStatus();
}

Task<FileResult<std::string>> MountedMember::read_node(Inode inode) {
  std::string content;
  while (true) {
    CO_ASSIGN_OR_RETURN(const ByteChain bytes,
                        co_await kernel.run_call([&](FileSystem& served, CallId /*id*/) {
                          return served.read_file(inode, {content.size(), 128 * kKiB});
                        }));
    if (bytes.empty()) co_return content;
    content += bytes.flatten().get_view();
  }
}

Task<FileStatus> MountedMember::link_path(std::string source, std::string target) {
  CO_ASSIGN_OR_RETURN(const NodeStatus original, co_await find_path(source));
  CO_ASSIGN_OR_RETURN(const EntryName entry, co_await find_parent(target));
  CO_RETURN_IF_ERROR(co_await file_system->link_entry(original.inode, entry));
  co_return FileStatus();
}

Task<FileStatus> MountedMember::rename_path(std::string source, std::string target,
                                            RenameMode mode) {
  CO_ASSIGN_OR_RETURN(const EntryName old_entry, co_await find_parent(source));
  CO_ASSIGN_OR_RETURN(const EntryName new_entry, co_await find_parent(target));
  co_return co_await file_system->rename_entry(old_entry, new_entry, mode, thread);
}

Task<FileStatus> MountedMember::remove_path(std::string path) {
  CO_ASSIGN_OR_RETURN(const NodeStatus node, co_await find_path(path));
  CO_ASSIGN_OR_RETURN(const EntryName entry, co_await find_parent(path));
  co_return co_await file_system->remove_entry(entry, node.metadata.is_directory(), thread);
}

Task<FileStatus> MountedMember::sync_path(std::string path) {
  CO_ASSIGN_OR_RETURN(const NodeStatus node, co_await find_path(path));
  co_return co_await file_system->sync_node(node.inode);
}

Task<FileResult<Files>> MountedMember::read_tree(std::string path) {
  CO_ASSIGN_OR_RETURN(const NodeStatus directory, co_await find_path(path));
  CO_ASSIGN_OR_RETURN(const auto entries, co_await file_system->list_directory(directory.inode));
  Files files;
  for (const auto& [name, status] : entries) {
    if (name.starts_with('.')) continue;
    if (!status.metadata.is_directory()) {
      CO_ASSIGN_OR_RETURN(files[name], co_await read_node(status.inode));
      continue;
    }
    files[name] = "/";
    CO_ASSIGN_OR_RETURN(Files inner, co_await read_tree(std::filesystem::path(path) / name));
    for (auto& [inner_path, content] : inner) {
      files[fmt::format("{}/{}", name, inner_path)] = std::move(content);
    }
  }
  co_return files;
}

FileSystemFixture::~FileSystemFixture() {
  time.stop();
  kernels_.clear();
  mounts_.clear();
  time.stop();  // Destroys the handles that the file systems have released.
}

MountedMember& FileSystemFixture::start_mount(const std::string& name,
                                              std::vector<FollowRule> follow_rules) {
  Process& process = start_live_member(name, follow_rules, name);
  MountedMember& mount = mounts_.emplace_back(process, kernels_.emplace_back(time.add_runtime()));
  mount.member_options = {
      .name = name, .follow_rules = std::move(follow_rules), .is_gc_enabled = false};
  const auto feed =
      time.run(FileSystem::open_feed(process.runtime, *process.member, options)).value();
  time.run(FileSystem::open(process.runtime, *process.member, options, feed, nullptr,
                            mount.file_system))
      .value();
  mount.journal_file = mount.file_system->get_journal().get_file().get_descriptor();
  mount.kernel.start_serving(process.runtime, *mount.file_system);
  return mount;
}

MountedMember& FileSystemFixture::resume_mount(MountedMember& mount,
                                               std::function<void(Status)> observer) {
  mount.process.kill();
  Process& process = start_process(mount.member_options, mount.member_options.name);
  MountedMember& next = mounts_.emplace_back(process, mount.kernel);
  next.member_options = mount.member_options;
  next.journal_file = mount.journal_file;
  const auto resume = [this, &next, &runtime = process.runtime,
                       &member = *process.member]() -> Task<Status> {
    while (!co_await member.wait_until_live(1s)) co_await runtime.sleep_for(10ms);
    CO_ASSIGN_OR_RETURN(const auto feed, co_await FileSystem::open_feed(runtime, member, options));
    CO_ASSIGN_OR_RETURN(auto journal, Journal::open(runtime, next.journal_file));
    CO_RETURN_IF_ERROR(
        co_await admit_journal(runtime, member, *feed, *journal, options.spool_directory));
    CO_RETURN_IF_ERROR(co_await FileSystem::open(runtime, member, options, feed, std::move(journal),
                                                 next.file_system));
    if (!runtime.is_stopped()) next.kernel.start_serving(runtime, *next.file_system);
    co_return Status();
  };
  process.runtime.spawn([&process, resume, observer = std::move(observer)]() -> Task<> {
    const Status status = co_await resume();
    if (!process.runtime.is_stopped()) observer(status);
  });
  return next;
}

Future<FileStatus> FileSystemFixture::start_call(MountedMember& mount, Task<FileStatus> call) {
  const Future<FileStatus> result(mount.process.runtime);
  mount.process.runtime.spawn([result, call = std::move(call)]() mutable -> Task<> {
    result.set_value(co_await std::move(call));
  });
  return result;
}

void FileSystemFixture::collect_garbage(MountedMember& mount, int generation_count) {
  Maintenance* maintenance = time.run(mount.process.member->get_maintenance()).value();
  while (generation_count-- > 0) time.run(maintenance->collect_garbage({})).value();
}

std::string make_random_text(std::uint64_t seed, std::size_t size) {
  std::vector<std::uint64_t> words((size / sizeof(std::uint64_t)) + 1);
  std::ranges::generate(words, std::mt19937_64(seed));
  return {reinterpret_cast<const char*>(words.data()), size};
}

}  // namespace blobpool::filesystem
