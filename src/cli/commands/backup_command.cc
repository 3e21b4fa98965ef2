#include <memory>

#include "blobpool/backup.h"
#include "cli/commands/commands.h"
#include "cli/options.h"
#include "cli/output/output.h"
#include "cli/output/progress_bar.h"

namespace blobpool {

BOOST_DESCRIBE_STRUCT(BackupReport, (),
                      (member_count, blob_count, blob_bytes, copied_blob_count, copied_bytes,
                       downloaded_bytes, deleted_object_count))

namespace cli {
namespace {

struct BackupArguments {
  StoreOptions source;
  StoreOptions target;
};

/// Without --to-endpoint, the target is in the source's store.
StoreOptions resolve_target(const BackupArguments& arguments) {
  StoreOptions target = arguments.target.endpoint.empty() ? arguments.source : arguments.target;
  for (const auto field :
       {&StoreOptions::pool_url, &StoreOptions::region, &StoreOptions::tls_ca_file,
        &StoreOptions::server_side_encryption, &StoreOptions::kms_key_id}) {
    if (!(arguments.target.*field).empty()) target.*field = arguments.target.*field;
  }
  target.access_key = get_environment_variable("BLOBPOOL_BACKUP_ACCESS_KEY");
  target.secret_key = get_environment_variable("BLOBPOOL_BACKUP_SECRET_KEY");
  return target;
}

Task<CommandStatus> run_backup(const CommandContext& context, BackupArguments arguments) {
  auto bar = std::make_unique<ProgressBar>("backup");
  CO_ASSIGN_OR_RETURN(
      const BackupReport report,
      back_up_pool(arguments.source, resolve_target(arguments), [&](const Progress& progress) {
        bar->set_progress(progress.done_count, progress.total_count, progress.phase);
      }));
  bar.reset();
  context.print_result(json::value_from(report),
                       fmt::format("{} has {} and {}; copied {}, deleted {}\n",
                                   escape_name(arguments.target.pool_url),
                                   format_count(report.member_count, "member"),
                                   format_size(report.blob_bytes), format_size(report.copied_bytes),
                                   format_count(report.deleted_object_count, "object")));
  co_return Status();
}

}  // namespace

void add_backup_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<BackupArguments>();
  CLI::App& command = command_line.add_command(
      "backup", "Make or update a consistent copy of the pool",
      [arguments](const CommandContext& context) { return run_backup(context, *arguments); });
  add_store_options(command, arguments->source)->required();
  StoreOptions& target = arguments->target;
  command.add_option("--to", target.pool_url, "s3://BUCKET/PREFIX of the copy")->required();
  command.add_option("--to-endpoint", target.endpoint, "Its store, if that is another");
  command.add_option("--to-region", target.region);
  command.add_option("--to-endpoint-ca-file", target.tls_ca_file);
  command.add_option("--to-server-side-encryption", target.server_side_encryption);
  command.add_option("--to-kms-key-id", target.kms_key_id);
  command.footer(
      "BLOBPOOL_BACKUP_ACCESS_KEY and BLOBPOOL_BACKUP_SECRET_KEY give the copy its own "
      "credentials.");
}

}  // namespace cli
}  // namespace blobpool
