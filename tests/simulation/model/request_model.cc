#include "simulation/model/request_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

namespace blobpool::simulation {
namespace {

using StepStatus = std::expected<void, ErrorCode>;

class StepApplier {
 public:
  StepApplier(Parts& parts, const std::optional<PartValue>& source_part)
      : parts_(parts), source_part_(source_part) {}

  StepStatus operator()(const InsertStep& step) {
    if (step.is_overwrite) parts_.erase(step.name);
    std::vector<PartRef>& refs = parts_[step.name];
    const auto has_content = [&](const PartRef& ref) {
      return ref.value.content_hash == step.value.content_hash;
    };
    if (!refs.empty() && !has_content(refs.front())) return std::unexpected(ErrorCode::conflict);
    // An insert over a replica must survive the drop of that replica by its origin.
    if (std::ranges::none_of(refs | std::views::filter(has_content), &PartRef::is_own))
      refs.emplace_back(step.value);
    return {};
  }

  StepStatus operator()(const DropStep& step) {
    const auto entry = parts_.find(step.name);
    if (entry == parts_.end()) return {};
    std::erase_if(entry->second,
                  [hash = entry->second.front().value.content_hash](const PartRef& ref) {
                    return ref.value.content_hash == hash;
                  });
    if (entry->second.empty()) parts_.erase(entry);
    return {};
  }

  StepStatus operator()(const RenameStep& step) {
    if (!parts_.contains(step.name)) return std::unexpected(ErrorCode::not_found);
    const InsertStep insert{step.target, parts_.at(step.name).front().value};
    return (*this)(DropStep{step.name}).and_then([&] { return (*this)(insert); });
  }

  StepStatus operator()(const RelinkStep& step) {
    if (!source_part_) return std::unexpected(ErrorCode::not_found);
    return (*this)(InsertStep{step.name, *source_part_});
  }

  StepStatus operator()(const SnapshotStep& step) {
    const std::string prefix = kHiddenTablePrefix + step.snapshot + kHiddenTablePrefix;
    const auto is_saved = [&](const auto& entry) { return entry.first.first.starts_with(prefix); };
    if (step.kind == SnapshotStep::Kind::remove) {
      std::erase_if(parts_, is_saved);
      return {};
    }
    const Parts saved(std::from_range, parts_ | std::views::filter(is_saved));
    if (step.kind == SnapshotStep::Kind::restore) return restore_snapshot(saved, prefix);
    if (!saved.empty()) return std::unexpected(ErrorCode::conflict);
    const std::size_t part_count = parts_.size();
    for (const auto& [name, refs] : Parts(parts_)) {
      if (is_hidden_table(name.first) || (!step.table.empty() && name.first != step.table))
        continue;
      parts_[{prefix + name.first, name.second}] = {{refs.front().value}};
    }
    if (parts_.size() == part_count) return std::unexpected(ErrorCode::not_found);
    return {};
  }

 private:
  StepStatus restore_snapshot(const Parts& saved, const std::string& prefix) {
    if (saved.empty()) return std::unexpected(ErrorCode::not_found);
    std::set<std::string> tables;
    for (const auto& [name, refs] : saved) {
      const std::string& table = *tables.insert(name.first.substr(prefix.size())).first;
      std::vector<PartRef>& current = parts_[{table, name.second}];
      if (current.empty() || current.front().value != refs.front().value) current = refs;
    }
    std::erase_if(parts_, [&](const auto& entry) {
      const auto& [table, part] = entry.first;
      return tables.contains(table) && !saved.contains({prefix + table, part});
    });
    return {};
  }

  Parts& parts_;
  const std::optional<PartValue>& source_part_;
};

struct StepDescriber {
  static std::string describe_name(const RefName& name) { return name.first + "/" + name.second; }

  std::string operator()(const InsertStep& step) const {
    return fmt::format("{} {}({}) hash={:.6}", step.is_overwrite ? "overwrite" : "insert",
                       describe_name(step.name), step.value.attributes,
                       step.value.content_hash.to_hex());
  }
  std::string operator()(const DropStep& step) const { return "drop " + describe_name(step.name); }
  std::string operator()(const RenameStep& step) const {
    return fmt::format("rename {} to {}", describe_name(step.name), describe_name(step.target));
  }
  std::string operator()(const RelinkStep& step) const {
    return fmt::format("relink {} from {}", describe_name(step.name), step.source);
  }
  std::string operator()(const SnapshotStep& step) const {
    constexpr std::array kVerbs = {"create", "restore", "delete"};
    return fmt::format("{} {}", kVerbs.at(std::to_underlying(step.kind)), step.snapshot);
  }
};

}  // namespace

std::expected<Parts, ErrorCode> apply_steps(Parts parts, const std::vector<Step>& steps,
                                            const std::optional<PartValue>& source_part) {
  for (const Step& step : steps) {
    const StepStatus status = std::visit(StepApplier(parts, source_part), step);
    if (!status) return std::unexpected(status.error());
  }
  return parts;
}

std::string describe_steps(const std::vector<Step>& steps) {
  std::string text;
  for (const Step& step : steps)
    text += (text.empty() ? "" : ", ") + std::visit(StepDescriber(), step);
  return text;
}

}  // namespace blobpool::simulation
