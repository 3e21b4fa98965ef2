"""Records a history of the SQL endpoint under faults, and checks it against the promises."""

import argparse
import pickle
import sys
import traceback
from collections import Counter
from pathlib import Path

from scale.dataset import (
    INVALID_ROW_CONDITION,
    ROWS_PER_PART,
    Dataset,
    format_table,
    make_zipf_counts,
)

from endpoint_history.checks import find_violations
from endpoint_history.clients import Clients
from endpoint_history.deployment import LEASE_TTL_SECONDS, Deployment, start_deployment
from endpoint_history.faults import FAULT_NAMES
from endpoint_history.records import Outcome, Record
from endpoint_history.run import Run
from generated_sql.deployment import WRITERS
from harness import Cluster
from sql_endpoint_support import CONSISTENT

MAX_PRINTED_VIOLATION_COUNT = 4
PARTS_PER_BACKGROUND_TABLE = 100


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="check-endpoint-history", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="for the logs and the record")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--fault", choices=FAULT_NAMES, action="append", help="default: all")
    parser.add_argument("--passes", type=int, default=1, help="times that each fault is injected")
    parser.add_argument("--readers", type=int, default=1)
    parser.add_argument("--latency", choices=["none", "s3", "s3-strict"], default="s3")
    parser.add_argument("--mean-delay", type=float, default=0.1, help="seconds between requests")
    parser.add_argument("--parts", type=int, default=0, help="in further tables of one writer")
    return parser.parse_args()


def create_run_with_parts(deployment: Deployment, record: Record, part_count: int) -> Run:
    """Each recovery then requires that every server has those rows."""
    table_count = max(1, part_count // PARTS_PER_BACKGROUND_TABLE)
    dataset = Dataset(make_zipf_counts(table_count, part_count, 1), 2, "")
    dataset.create_tables(deployment.servers[WRITERS[0]])
    # A query of all tables would delay the reloads while it is planned.
    query = (
        "SELECT toUInt64(sum(total_rows)), 0 FROM system.tables WHERE database = 'd' UNION ALL"
        f" SELECT count(), countIf({INVALID_ROW_CONDITION}) FROM {format_table(table_count // 2)}"
    )
    part_counts = [sum(dataset.part_counts), dataset.part_counts[table_count // 2]]
    expected_rows = sorted([count * ROWS_PER_PART, 0] for count in part_counts)

    def find_wrong_table(clients: Clients, server: str) -> str | None:
        attempt, rows = clients.send_statement(server, query, settings=CONSISTENT)
        if attempt.outcome is not Outcome.SUCCESS:
            return str(attempt)
        assert sorted(rows) == expected_rows, f"{rows=} {expected_rows=} in {attempt}"
        return None

    return Run(deployment, record, find_wrong_table)


def record_history(options: argparse.Namespace, record: Record) -> None:
    cluster = Cluster(
        options.output_directory,
        latency=options.latency,
        lease_ttl=f"{LEASE_TTL_SECONDS}s",
        gc_grace="20s",
        emulator_arguments=["--seed", str(options.seed)],
    )
    with cluster, start_deployment(cluster, options.readers) as deployment:
        if options.parts:
            run = create_run_with_parts(deployment, record, options.parts)
        else:
            run = Run(deployment, record)
        fault_names = list(options.fault or FAULT_NAMES) * options.passes
        run.record_history(options.seed, fault_names, options.mean_delay)


def print_summary(record: Record) -> None:
    attempts = record.attempts
    print(f"seconds={record.get_time():.0f} statements={len(attempts)}")
    print(dict(Counter(str(attempt.interface) for attempt in attempts)))
    print(dict(Counter(str(attempt.outcome) for attempt in attempts)))
    writes = [write for write in record.writes if write.is_acknowledged]
    inserts = [write for write in writes if write.is_insert]
    print(
        f"acknowledged_inserts={len(inserts)}",
        f"other_acknowledged_writes={len(writes) - len(inserts)}",
        f"inserts_repeated_after_unknown_outcome={sum(write.may_still_run for write in inserts)}",
        f"answers={len(record.answers)}",
        f"consistent_answers={sum(answer.is_from_writer for answer in record.answers)}",
    )
    recoveries = [fault.recovery_time - fault.end_time for fault in record.faults]
    print(f"faults={len(record.faults)} max_recovery_seconds={max(recoveries, default=0):.1f}")


def main() -> int:
    options = parse_options()
    options.output_directory.mkdir(parents=True)
    record = Record()
    counts: Counter[str] = Counter()
    try:
        record_history(options, record)
    except Exception:
        traceback.print_exc(file=sys.stdout)
        counts["exception"] += 1
    (options.output_directory / "timeline.txt").write_text(record.format_timeline())
    (options.output_directory / "record.pickle").write_bytes(pickle.dumps(record))
    print_summary(record)
    with (options.output_directory / "violations.txt").open("w") as output:
        for violation in find_violations(record):
            counts[violation.check] += 1
            print(violation, file=output)
            if counts[violation.check] <= MAX_PRINTED_VIOLATION_COUNT:
                print(violation)
    print(f"violations={counts.total()} {dict(counts)}")
    return 1 if counts else 0


if __name__ == "__main__":
    sys.exit(main())
