#pragma once

#include "cli/command_line.h"

// Each function adds one group of commands, and is defined in the file of that name.

namespace blobpool::cli {

void add_init_command(CommandLine& command_line);
void add_check_store_command(CommandLine& command_line);
void add_serve_command(CommandLine& command_line);
void add_cluster_command(CommandLine& command_line);
void add_status_command(CommandLine& command_line);
void add_maintenance_commands(CommandLine& command_line);
void add_write_commands(CommandLine& command_line);
void add_read_commands(CommandLine& command_line);
void add_snapshot_commands(CommandLine& command_line);
void add_follow_commands(CommandLine& command_line);
void add_catalog_commands(CommandLine& command_line);
void add_clickhouse_commands(CommandLine& command_line);
void add_routing_command(CommandLine& command_line);
void add_completion_command(CommandLine& command_line);
void add_backup_command(CommandLine& command_line);
void add_bench_command(CommandLine& command_line);

}  // namespace blobpool::cli
