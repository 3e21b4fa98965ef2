"""A mutation waits for a predecessor that is merely slow."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clickhouse_checks import find_error
from clickhouse_tables import create_tables
from harness import wait_until
from mount_support import sync_path


def test_mutation_succeeds_after_a_predecessor_without_cpu_time(fleet):
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t VALUES (1)")
    [[path]] = writer.run_query("SELECT data_paths[1] FROM system.tables WHERE name = 't'")
    # The calls of a statement whose thread then gets no CPU time to register its mutation.
    staged_file = Path(path) / "tmp_mutation_1000.txt"
    staged_file.write_bytes(b"format version: 1\n")
    sync_path(staged_file)
    mutation_file = staged_file.rename(staged_file.with_name("mutation_1.txt"))

    def run_predecessor():
        writer.run_query(
            "CREATE TEMPORARY TABLE delay ENGINE = Memory AS"
            " SELECT sleepEachRow(1) FROM numbers(12) SETTINGS max_block_size = 1"
        )
        mutation_file.unlink()

    with ThreadPoolExecutor() as executor:
        predecessor = executor.submit(run_predecessor)
        query = "SELECT 1 FROM system.processes WHERE query_kind = 'Create'"
        wait_until(lambda: predecessor.done() or writer.run_query(query), "the predecessor runs")
        error = find_error(writer, "ALTER TABLE d.t DELETE WHERE id = 1")
    predecessor.result()
    assert not error
