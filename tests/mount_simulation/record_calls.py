"""Records the system calls that ClickHouse makes on its disk for each of scripts/*.sql.

Writes recordings.tar.xz, which `blobpool-simulator --mount` replays. Needs strace.

A recording has `events`, in the order of their completion, and `statements`, each with the tables
that ClickHouse showed after it. A replay substitutes its own number for each INSTANCE_MARKER.
"""

import base64
import io
import json
import re
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path

from harness import Cluster, map_in_parallel, wait_until
from harness.clickhouse_fleet import Fleet

DIRECTORY = Path(__file__).parent
INSTANCE_MARKER = "ffffffffffff"
DATABASE = f"d{INSTANCE_MARKER}"
# A replay reads the rows from the uncompressed file id.bin.
TABLE_CLAUSES = (
    "(id UInt64 CODEC(NONE), value UInt64 DEFAULT id) ENGINE = MergeTree PARTITION BY id % 2"
    " ORDER BY id SETTINGS min_bytes_for_wide_part = 0, old_parts_lifetime = 0,"
    " ratio_of_defaults_for_sparse_serialization = 1, cleanup_delay_period = 1,"
    " cleanup_delay_period_random_add = 1, max_cleanup_delay_period = 1"
)
# Lets background tasks remove the outdated parts.
STATEMENT_INTERVAL_SECONDS = 2
OPERATIONS = {
    "mkdir": "make_directory",
    "openat": "open",
    "write": "write",
    "fsync": "sync",
    "fdatasync": "sync",
    "close": "close",
    "utimensat": "set_time",
    "link": "link",
    "symlink": "make_symlink",
    "rename": "rename",
    "renameat2": "rename",
    "unlink": "remove",
    "unlinkat": "remove",
    "rmdir": "remove",
    "recvfrom": "begin_statement",
    "sendto": "end_statement",
}
STATEMENT_COMMENT = "/* recorded */"


def decode_string(text):
    content = bytes.fromhex(text.replace("\\x", ""))
    pattern = rb"([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-)[0-9a-f]{12}"
    return re.sub(pattern, rb"\g<1>" + INSTANCE_MARKER.encode(), content)


def parse_events(trace, mount_directory):
    threads = {}
    # The agent's statements have other threads.
    statement_thread = None
    for match in re.finditer(r"^(\d+) +(\w+)\((.*)\) += (\d+)", trace, re.MULTILINE):
        thread, call, arguments, result = match.groups()
        operation = OPERATIONS[call]
        strings = [decode_string(text) for text in re.findall(r'"([^"]*)"', arguments)]
        if operation == "begin_statement":
            if STATEMENT_COMMENT.encode() in strings[0]:
                statement_thread = thread
                yield {"operation": operation}
            continue
        if operation == "end_statement":
            if thread == statement_thread:
                yield {"operation": operation}
                statement_thread = None
            continue

        data = strings.pop(0) if operation in ("write", "make_symlink") else b""
        descriptor = re.match(r"(\d+)<([^>]*)>", arguments)
        base = Path(decode_string(descriptor[2]).decode() if descriptor else "/")
        paths = [base / name.decode() for name in strings] or [base]
        if not paths[0].is_relative_to(mount_directory / ".clickhouse"):
            continue
        yield {
            "operation": operation,
            "thread": threads.setdefault(thread, len(threads)),
            "paths": [str(path.relative_to(mount_directory)) for path in paths],
            "descriptor": int(result if call == "openat" else descriptor[1] if descriptor else 0),
            "flags": re.findall(r"O_(?:WRONLY|RDWR|CREAT|TRUNC|APPEND)|RENAME_\w+", arguments),
            "data": base64.b64encode(data).decode(),
        }


def describe_tables(server):
    tables = server.run_query(
        f"SELECT name, metadata_path FROM system.tables WHERE database = '{DATABASE}'"
    )
    return {
        name: {
            "definition": decode_string(
                (server.mount_directory / ".clickhouse" / path).read_bytes().hex()
            ).decode(),
            "rows": server.fetch_value(f"SELECT arraySort(groupArray(id)) FROM {DATABASE}.{name}"),
        }
        for name, path in tables
    }


def record_script(script_path):
    script = script_path.read_text().format(database=DATABASE, table=TABLE_CLAUSES)
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory)) as cluster,
        Fleet(cluster) as fleet,
    ):
        [server] = fleet.start_servers({"writer": []})
        trace_path = Path(directory) / "trace"
        trace_path.touch()
        options = f"-f -y -xx -qq -z -s 1000000 -e trace={','.join(OPERATIONS)} -p {server.pid}"
        statements = []
        with subprocess.Popen(["strace", *options.split(), "-o", trace_path]) as tracer:
            try:
                wait_until(
                    lambda: server.run_query("SELECT 1") and "sendto" in trace_path.read_text(),
                    "strace has attached",
                )
                for text in [f"CREATE DATABASE {DATABASE}", *script.splitlines()]:
                    server.run_query(f"{STATEMENT_COMMENT} {text}")
                    statements.append({"text": text, "tables": describe_tables(server)})
                    time.sleep(STATEMENT_INTERVAL_SECONDS)
            finally:
                tracer.terminate()
        events = list(parse_events(trace_path.read_text(), server.mount_directory))
    return json.dumps({"statements": statements, "events": events}).encode()


def main():
    script_paths = sorted(DIRECTORY.glob("scripts/*.sql"))
    recordings = map_in_parallel(record_script, script_paths)
    with tarfile.open(DIRECTORY / "recordings.tar.xz", "w:xz") as archive:
        for script_path, recording in zip(script_paths, recordings, strict=True):
            entry = tarfile.TarInfo(f"{script_path.stem}.json")
            entry.size = len(recording)
            archive.addfile(entry, io.BytesIO(recording))


if __name__ == "__main__":
    main()
