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
  StepApplier(Parts& parts, const PartRefs& source_refs, const OriginRoles& roles)
      : parts_(parts), source_refs_(source_refs), roles_(roles) {}

  [[nodiscard]] StepStatus check_base(const RefName& name, const Hash& hash) const {
    return read_value(get_refs(name)).and_then([&](const PartValue& value) {
      return value.content_hash == hash ? StepStatus() : std::unexpected(ErrorCode::conflict);
    });
  }

  StepStatus operator()(const InsertStep& step) {
    if (step.is_overwrite) parts_.erase(step.name);
    PartRefs& refs = parts_[step.name];
    const auto has_content = [&](const PartRef& ref) {
      return ref.value.content_hash == step.value.content_hash;
    };
    if ((!refs.empty() && std::ranges::none_of(refs, has_content)) ||
        !std::ranges::all_of(refs | std::views::filter(&PartRef::is_own), has_content))
      return std::unexpected(ErrorCode::conflict);
    // An insert over a replica must survive the drop of that replica by its origin.
    if (std::ranges::none_of(refs | std::views::filter(has_content), &PartRef::is_own))
      refs.emplace_back(step.value);
    return {};
  }

  // A writer drops only its own refs, and its original content before any that it has inherited.
  // Any other member discards the table, or fails.
  StepStatus operator()(const DropStep& step) {
    const PartRefs refs = get_refs(step.name);
    const auto is_written = [&](const PartRef& ref) {
      return ref.is_own || roles_.contains({OriginRole::inherited, ref.origin, step.name.first});
    };
    const auto original = std::ranges::find_if(refs, &PartRef::is_own);
    std::erase_if(parts_[step.name], [&](const PartRef& ref) {
      return std::ranges::none_of(refs, is_written) ||
             (is_written(ref) &&
              (original == refs.end() || original->value.content_hash == ref.value.content_hash));
    });
    if (parts_.at(step.name).empty()) parts_.erase(step.name);
    return {};
  }

  StepStatus operator()(const RenameStep& step) {
    return read_value(get_refs(step.name)).and_then([&](const PartValue& value) {
      parts_.erase(step.name);
      return (*this)(InsertStep{step.target, value});
    });
  }

  StepStatus operator()(const RelinkStep& step) {
    return read_value(source_refs_).and_then([&](const PartValue& value) {
      return (*this)(InsertStep{step.name, value});
    });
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
      const auto value = read_value(refs);
      if (!value) return std::unexpected(value.error());
      parts_[{prefix + name.first, name.second}] = {{*value}};
    }
    if (parts_.size() == part_count) return std::unexpected(ErrorCode::not_found);
    return {};
  }

 private:
  [[nodiscard]] PartRefs get_refs(const RefName& name) const {
    return parts_.contains(name) ? parts_.at(name) : PartRefs();
  }

  static std::expected<PartValue, ErrorCode> read_value(const PartRefs& refs) {
    if (refs.empty()) return std::unexpected(ErrorCode::not_found);
    if (has_several_contents(refs)) return std::unexpected(ErrorCode::conflict);
    return refs.front().value;
  }

  StepStatus restore_snapshot(const Parts& saved, const std::string& prefix) {
    if (saved.empty()) return std::unexpected(ErrorCode::not_found);
    std::set<std::string> tables;
    for (const auto& [name, refs] : saved) {
      const std::string table = name.first.substr(prefix.size());
      if (roles_.contains({OriginRole::followed, NamespaceId{}, table})) continue;
      tables.insert(table);
      const RefName target(table, name.second);
      const auto value = read_value(refs);
      if (!value) return std::unexpected(value.error());
      if (read_value(get_refs(target)) != value) parts_[target] = {{*value}};
    }
    if (tables.empty()) return std::unexpected(ErrorCode::conflict);
    std::erase_if(parts_, [&](const auto& entry) {
      const auto& [table, part] = entry.first;
      return tables.contains(table) && !saved.contains({prefix + table, part});
    });
    return {};
  }

  Parts& parts_;
  const PartRefs& source_refs_;
  const OriginRoles& roles_;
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
                                            const PartRefs& source_refs, const OriginRoles& roles) {
  StepApplier applier(parts, source_refs, roles);
  for (const Step& step : steps) {
    const auto* insert = std::get_if<InsertStep>(&step);
    if (insert == nullptr || !insert->base) continue;
    const StepStatus status = applier.check_base(insert->base->first, insert->base->second);
    if (!status) return std::unexpected(status.error());
  }
  for (const Step& step : steps) {
    const StepStatus status = std::visit(applier, step);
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
