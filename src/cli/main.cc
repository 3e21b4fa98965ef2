#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  namespace cli = blobpool::cli;
  cli::CommandLine command_line;
  cli::add_init_command(command_line);
  cli::add_serve_command(command_line);
  cli::add_cluster_command(command_line);
  cli::add_status_command(command_line);
  cli::add_write_commands(command_line);
  cli::add_read_commands(command_line);
  cli::add_maintenance_commands(command_line);
  cli::add_snapshot_commands(command_line);
  cli::add_follow_commands(command_line);
  cli::add_bench_command(command_line);
  return command_line.run(argument_count, arguments);
}
