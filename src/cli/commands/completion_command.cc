#include <absl/strings/str_split.h>

#include <memory>

#include "cli/commands/commands.h"

namespace blobpool::cli {
namespace {

// Each script asks the program for the candidates, so it never goes out of date.
const std::map<std::string, std::string>& get_scripts() {
  static const std::map<std::string, std::string> kScripts = {
      {"bash", R"script(_blobpool() {
  local candidates=$("$1" completion --after="${COMP_WORDS[*]:0:COMP_CWORD}")
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$2")
}
complete -o default -F _blobpool blobpool
)script"},
      {"fish",
       R"script(complete -c blobpool -a '(blobpool completion --after=(commandline -opc | string join " "))'
)script"},
      {"zsh", R"script(_blobpool() {
  compadd -- ${(f)"$(blobpool completion --after="${words[1,CURRENT-1]}")"} || _files
}
compdef _blobpool blobpool
)script"}};
  return kScripts;
}

/// Returns the subcommands and options of the command that `words` select, one on each line.
std::string list_candidates(const CLI::App& root, std::string_view words) {
  const CLI::App* command = &root;
  for (const std::string_view word : absl::StrSplit(words, ' ', absl::SkipEmpty())) {
    if (const CLI::App* child = command->get_subcommand_no_throw(std::string(word)))
      command = child;
  }
  std::string text;
  for (const CLI::App* child : command->get_subcommands({})) {
    if (!child->get_group().empty()) text += child->get_name() + '\n';
  }
  for (const CLI::Option* option : command->get_options()) {
    if (option->get_group().empty()) continue;
    for (const std::string& name : option->get_lnames()) text += fmt::format("--{}\n", name);
  }
  return text;
}

struct CompletionArguments {
  std::string shell = "bash";
  std::string words;
};

}  // namespace

void add_completion_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<CompletionArguments>();
  CLI::App& command = command_line.add_command(
      "completion", "Print a shell's completion script",
      [arguments, &command_line](const CommandContext& context) -> Task<CommandStatus> {
        const std::string text = arguments->words.empty()
                                     ? get_scripts().at(arguments->shell)
                                     : list_candidates(command_line.get_root(), arguments->words);
        context.print_result({{"text", text}}, text);
        co_return Status();
      });
  command.add_option("shell", arguments->shell)->check(CLI::IsMember(get_scripts()));
  command.add_option("--after", arguments->words)->group("");
}

}  // namespace blobpool::cli
