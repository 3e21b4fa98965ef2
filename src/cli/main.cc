#include <malloc.h>

#include "cli/commands/commands.h"
#include "fuse/page_writeback.h"
#include "fuse/transport/supervisor.h"

int main(int argument_count, char** arguments) {
  if (argument_count == 3 && arguments[1] == blobpool::fuse::kSupervisorCommand)
    return blobpool::fuse::run_supervisor(arguments[2]);
  if (argument_count > 2 && arguments[1] == blobpool::fuse::kPageWritebackCommand)
    return blobpool::fuse::run_page_writeback({arguments + 2, arguments + argument_count});

  // By default both thresholds grow with the largest freed block, until the arena of each thread
  // keeps up to 64 MiB that malloc_trim() cannot release (journal/ref-memory.md).
  mallopt(M_MMAP_THRESHOLD, 4 << 20);
  mallopt(M_TRIM_THRESHOLD, 8 << 20);

  namespace cli = blobpool::cli;
  cli::CommandLine command_line;
  cli::add_init_command(command_line);
  cli::add_check_store_command(command_line);
  cli::add_serve_command(command_line);
  cli::add_cluster_command(command_line);
  cli::add_status_command(command_line);
  cli::add_write_commands(command_line);
  cli::add_read_commands(command_line);
  cli::add_maintenance_commands(command_line);
  cli::add_backup_command(command_line);
  cli::add_snapshot_commands(command_line);
  cli::add_follow_commands(command_line);
  cli::add_catalog_commands(command_line);
  cli::add_clickhouse_commands(command_line);
  cli::add_routing_command(command_line);
  cli::add_bench_command(command_line);
  cli::add_completion_command(command_line);
  return command_line.run(argument_count, arguments);
}
