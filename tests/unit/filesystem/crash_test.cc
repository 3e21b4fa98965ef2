// Runs random histories of calls and store faults, and kills the process during each call in turn.

#include <ranges>
#include <set>

#include "mount_support/file_system_fixture.h"

namespace blobpool::filesystem {
namespace {

constexpr std::size_t kCallCount = 60;

struct Call {
  std::string description;
  std::function<Task<FileStatus>(FileSystemFixture&, MountedMember&)> run;
  /// Its return acknowledges it, and every earlier call.
  bool is_durable = false;
  /// The tree after it.
  Files tree;
};

bool is_staged(const std::string& path) { return path.contains("tmp_"); }
bool is_under(const std::string& path, const std::string& root) {
  return path == root || path.starts_with(root + "/");
}

Files remove_staged_paths(Files tree) {
  std::erase_if(tree, [](const auto& entry) { return is_staged(entry.first); });
  return tree;
}

/// Generates valid and refused calls, and applies them to a model of the tree.
class HistoryGenerator {
 public:
  explicit HistoryGenerator(std::uint64_t seed) : random_(seed) {}

  std::vector<Call> generate_history() {
    std::vector<Call> history;
    while (history.size() < kCallCount) {
      if (std::optional<Call> call = generate_call()) history.emplace_back(*call).tree = tree_;
    }
    return history;
  }

 private:
  /// May return the root.
  std::string select_path(bool needs_directory) {
    std::vector<std::string> paths{""};
    for (const auto& [path, content] : tree_) {
      if (!needs_directory || content == "/") paths.push_back(path);
    }
    return paths[random_.generate_below(paths.size())];
  }

  std::string make_new_path(std::string_view prefix) {
    const std::filesystem::path parent = select_path(true);
    return parent / fmt::format("{}{}", parent.empty() ? "" : prefix, ++name_count_);
  }

  Files extract_subtree(const std::string& root, const std::string& new_root) {
    Files moved;
    std::erase_if(tree_, [&](const auto& entry) {
      if (!is_under(entry.first, root)) return false;
      moved[new_root + entry.first.substr(root.size())] = entry.second;
      return true;
    });
    return moved;
  }

  bool is_file(const std::string& path) { return tree_.contains(path) && tree_[path] != "/"; }

  /// Returns the part or staging directory that contains `path`, other than `path` itself.
  [[nodiscard]] std::optional<std::filesystem::path> find_enclosing_part(
      const std::string& path) const {
    for (const std::string& part : parts_) {
      if (path != part && is_under(path, part)) return part;
    }
    return std::nullopt;
  }

  /// Whether `path` is that of a staging directory inside a finished part.
  [[nodiscard]] bool is_refused_directory(const std::filesystem::path& path) const {
    const auto part = find_enclosing_part(path);
    return part && is_staged(path.filename()) && !is_staged(part->filename());
  }

  [[nodiscard]] bool makes_part_a_table(const std::string& source,
                                        const std::string& target) const {
    return parts_.contains(source) && !target.contains('/');
  }

  /// The mount refuses such a move unless an fsync or a timeout has made that directory a part.
  [[nodiscard]] bool moves_inner_staging_into_part(const std::string& source,
                                                   const std::string& target) const {
    const auto is_inner_staging = [&](const std::string& part) {
      return part != source && is_under(part, source) && is_staged(part.substr(source.size()));
    };
    return find_enclosing_part(target) && std::ranges::any_of(parts_, is_inner_staging);
  }

  /// Returns a call that succeeds if `call` fails with `error_number`, and must change nothing.
  static Call expect_refusal(Call call, int error_number) {
    const auto check_error = [](Task<FileStatus> result, int expected) -> Task<FileStatus> {
      const FileStatus status = co_await std::move(result);
      if (status == make_errno(expected)) co_return FileStatus();
      co_return status ? make_errno(EPROTO) : status;
    };
    return {"refused " + call.description, [=, run = call.run](auto& fixture, auto& mount) {
              return check_error(run(fixture, mount), error_number);
            }};
  }

  /// Returns the paths that the parts under `source` have after its move.
  std::set<std::string> list_moved_parts(const std::string& source, const std::string& target) {
    std::set<std::string> moved;
    for (const std::string& part : parts_) {
      if (is_under(part, source) && !find_enclosing_part(target))
        moved.insert(target + part.substr(source.size()));
    }
    return moved;
  }

  std::optional<Call> generate_call() {
    const std::string path = select_path(false);
    switch (random_.generate_below(12)) {
      case 0:
        return generate_directory("");
      case 1:
        return generate_directory("tmp_");
      case 2:
      case 3:
        return generate_write(make_new_path(""));
      case 4:
        return is_file(path) ? std::optional(generate_write(path)) : std::nullopt;
      case 5:
        return generate_link(path);
      case 6:
      case 7:
        return generate_rename(path, make_new_path(""));
      case 8:
        return generate_rename(path, select_path(false));
      case 9:
        return generate_removal(path);
      case 10:
        return Call{"sync " + path, [=](auto&, auto& mount) { return mount.sync_path(path); },
                    !is_staged(path)};
      default:
        return generate_fault();
    }
  }

  Call generate_directory(std::string_view prefix) {
    const std::string path = make_new_path(prefix);
    Call call{"mkdir " + path, [=](auto&, auto& mount) { return mount.make_directories(path); }};
    if (is_refused_directory(path)) return expect_refusal(std::move(call), EPERM);
    if (is_staged(std::filesystem::path(path).filename()) && !find_enclosing_part(path))
      parts_.insert(path);
    tree_[path] = "/";
    return call;
  }

  Call generate_write(const std::string& path) {
    const bool is_append = random_.generate_below(2) == 0;
    const std::string content = fmt::format("<{}>", ++name_count_);
    tree_[path] = is_append ? tree_[path] + content : content;
    return {"write " + path,
            [=](auto&, auto& mount) { return mount.write_file(path, content, is_append); }};
  }

  std::optional<Call> generate_link(const std::string& source) {
    if (!is_file(source)) return std::nullopt;
    const std::string target = make_new_path("");
    tree_[target] = tree_[source];
    return Call{fmt::format("link {} {}", source, target),
                [=](auto&, auto& mount) { return mount.link_path(source, target); }};
  }

  std::optional<Call> generate_rename(const std::string& source, const std::string& target) {
    if (source.empty() || target.empty() || is_under(source, target) || is_under(target, source)) {
      return std::nullopt;
    }
    const bool is_exchange = tree_.contains(target) && !(is_file(source) && is_file(target));
    const RenameMode mode = is_exchange ? RenameMode::exchange : RenameMode::replace;
    Call call{fmt::format("rename {} {}", source, target),
              [=](auto&, auto& mount) { return mount.rename_path(source, target, mode); },
              !is_staged(target)};
    if (makes_part_a_table(source, target) || (is_exchange && makes_part_a_table(target, source)))
      return expect_refusal(std::move(call), EXDEV);
    if ((!is_file(source) && is_refused_directory(target)) ||
        (is_exchange && !is_file(target) && is_refused_directory(source))) {
      return expect_refusal(std::move(call), EPERM);
    }
    if (moves_inner_staging_into_part(source, target) ||
        (is_exchange && moves_inner_staging_into_part(target, source))) {
      return std::nullopt;
    }
    std::set<std::string> moved_parts = list_moved_parts(source, target);
    moved_parts.merge(list_moved_parts(target, source));
    std::erase_if(parts_, [&](const std::string& part) {
      return is_under(part, source) || is_under(part, target);
    });
    parts_.merge(moved_parts);
    Files moved = extract_subtree(source, target);
    Files replaced = extract_subtree(target, source);
    tree_.merge(moved);
    if (is_exchange) tree_.merge(replaced);
    return call;
  }

  std::optional<Call> generate_removal(const std::string& path) {
    const auto is_removed = [&](const std::string& other) { return is_under(other, path); };
    if (std::ranges::count_if(tree_ | std::views::keys, is_removed) != 1) return std::nullopt;
    tree_.erase(path);
    parts_.erase(path);
    return Call{"remove " + path, [=](auto&, auto& mount) { return mount.remove_path(path); }};
  }

  Call generate_fault() {
    const std::vector<emulator::FaultRule> rules{
        {.kind = FaultKind::throttle, .duration = 25s},
        {.kind = FaultKind::lost_reply, .duration = 25s},
        {.kind = FaultKind::lost_reply, .max_count = 3},
        {.kind = FaultKind::stall, .max_count = 2, .delay = 300ms}};
    const std::size_t index = random_.generate_below(rules.size());
    return {fmt::format("{} {}", rules[index].duration ? "outage" : "fault", index),
            [rule = rules[index]](FileSystemFixture& fixture, auto&) -> Task<FileStatus> {
              fixture.bucket.add_fault(rule);
              co_return FileStatus();
            }};
  }

  SeededRandomGenerator random_;
  Files tree_;
  /// The directories that are parts or staging directories.
  std::set<std::string> parts_;
  int name_count_ = 0;
};

Task<Files> read_tree_after_outage(MountedMember& mount) {
  while (true) {
    const FileResult<Files> tree = co_await mount.read_tree("");
    if (tree != make_errno(EAGAIN)) co_return tree.value();
    co_await mount.process.runtime.sleep_for(100ms);
  }
}

/// A call that an outage fails has taken effect whole, or can be repeated.
Task<FileStatus> run_through_outage(const Call& call, FileSystemFixture& fixture,
                                    MountedMember& mount) {
  FileStatus status = co_await call.run(fixture, mount);
  while (status == make_errno(EAGAIN)) {
    co_await mount.process.runtime.sleep_for(100ms);
    const bool has_taken_effect = co_await read_tree_after_outage(mount) == call.tree;
    status = co_await (has_taken_effect ? mount.sync_path("") : call.run(fixture, mount));
  }
  co_return status;
}

void check_crash(const std::vector<Call>& history, std::size_t crash_index, std::uint64_t seed) {
  FileSystemFixture fixture({}, seed);
  SeededRandomGenerator random(seed);
  const auto generate_delay = [&] {
    return 1ms * random.generate_below(random.generate_below(2) == 0 ? 2 : 150);
  };
  MountedMember& mount = fixture.start_mount("writer");
  // The states from the last acknowledged one on.
  std::vector<Files> allowed_trees{Files()};
  std::string trace;
  // A shorter fault must fail no call.
  bool has_outage = false;
  for (std::size_t index = 0; index <= crash_index; ++index) {
    const Call& call = history[index];
    trace += call.description + "\n";
    has_outage = has_outage || call.description.starts_with("outage");
    const Future<FileStatus> result = FileSystemFixture::start_call(
        mount, has_outage ? run_through_outage(call, fixture, mount) : call.run(fixture, mount));
    if (index < crash_index) fixture.time.run(result.wait());
    fixture.time.run_for(generate_delay());
    if (result.is_ready()) {
      ASSERT_EQ(result.get_value(), FileStatus()) << trace;
      if (call.is_durable) allowed_trees.clear();
    }
    allowed_trees.push_back(remove_staged_paths(call.tree));
    if (index + 1 == crash_index && seed % 2 == 0) {
      ASSERT_EQ(fixture.time.run(read_tree_after_outage(mount)), call.tree) << trace;
    }
  }
  mount.process.kill();
  fixture.bucket.remove_all_faults();

  const Files recovered = fixture.read_tree(fixture.start_mount("writer"), "");
  ASSERT_THAT(allowed_trees, ::testing::Contains(remove_staged_paths(recovered))) << trace;
  ASSERT_EQ(fixture.read_tree(fixture.start_mount("reader", {{"writer"}}), ""), recovered) << trace;
}

class CrashTest : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(CrashTest, RecoveryIsAPrefixWithEveryAcknowledgedChange) {
  // --gtest_repeat with --gtest_shuffle runs further histories.
  const std::uint64_t repetition =
      GTEST_FLAG_GET(shuffle) ? ::testing::UnitTest::GetInstance()->random_seed() : 0;
  const std::uint64_t seed = (repetition << 8U) + GetParam();
  const std::vector<Call> history = HistoryGenerator(seed).generate_history();
  for (std::size_t index = 0; index < history.size(); ++index) {
    ASSERT_NO_FATAL_FAILURE(check_crash(history, index, (seed * kCallCount) + index));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrashTest, ::testing::Range<std::uint64_t>(0, 12));

}  // namespace
}  // namespace blobpool::filesystem
