"""Runs ClickHouse's own HTTP and native TCP handlers from the embedded build, libchdb.so.

The library contains clickhouse-local, whose SYSTEM START LISTEN starts the handlers. SIGTERM shuts
it down cleanly. docs/testing.md lists the differences from clickhouse-server. This file uses only
the standard library.
"""

import argparse
import contextlib
import ctypes
import os
import resource
import signal
import sys
import threading
import uuid
from pathlib import Path
from xml.etree import ElementTree

is_terminating = threading.Event()


def find_setting(configuration_path: Path, element_path: str) -> str | None:
    for path in [configuration_path, *configuration_path.with_suffix(".d").glob("*.xml")]:
        if value := ElementTree.parse(path).findtext(element_path):
            return value
    return None


def find_database_disk(configuration_path: Path) -> Path | None:
    """Returns the directory of the disk that the setting database_disk names, if it is set."""
    disk = find_setting(configuration_path, "database_disk/disk")
    path = disk and find_setting(configuration_path, f"storage_configuration/disks/{disk}/path")
    return Path(path) if path else None


def create_server_databases(disk_directory: Path) -> None:
    """Creates the Atomic databases `system` and `default` if absent, as clickhouse-server does."""
    for name in ("system", "default"):
        path = disk_directory / f"metadata/{name}.sql"
        if not path.exists():
            path.parent.mkdir(parents=True, exist_ok=True)
            staging_path = path.with_suffix(".sql.tmp")
            staging_path.write_text(f"ATTACH DATABASE _ UUID '{uuid.uuid4()}'\nENGINE = Atomic\n")
            staging_path.rename(path)


def prepare_state(state_directory: Path, configuration_path: Path) -> None:
    # ClickHouse itself must detect a disk that is not writable.
    with contextlib.suppress(OSError):
        create_server_databases(find_database_disk(configuration_path) or state_directory)
    # clickhouse-local loads the databases, from any disk, only if this file exists.
    (state_directory / "metadata").mkdir(parents=True, exist_ok=True)
    (state_directory / "metadata/system.sql").touch()


def run_clickhouse_local(library_path: Path, arguments: list[str]) -> None:
    library = ctypes.CDLL(str(library_path))
    library.chdb_query_cmdline.restype = ctypes.c_void_p
    library.chdb_result_error.restype = ctypes.c_char_p
    library.chdb_result_error.argtypes = [ctypes.c_void_p]
    argv = (ctypes.c_char_p * len(arguments))(*map(os.fsencode, arguments))
    if error := library.chdb_result_error(library.chdb_query_cmdline(len(arguments), argv)):
        print(error.decode(errors="replace"), file=sys.stderr, flush=True)


def end_input_on_sigterm(pipe_descriptor: int, terminal_descriptor: int) -> None:
    signal.sigwait({signal.SIGTERM})
    is_terminating.set()
    os.close(pipe_descriptor)
    os.write(terminal_descriptor, b"exit\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--library", type=Path, required=True, help="the path of libchdb.so")
    parser.add_argument("--state-directory", type=Path, required=True)
    parser.add_argument("--config-file", type=Path, required=True)
    parser.add_argument("--listen", default="127.0.0.1:8123", metavar="HOST:PORT", help="for HTTP")
    parser.add_argument("--tcp-port", type=int, help="also serve the native protocol on HOST")
    options = parser.parse_args()
    # clickhouse-server does this too.
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    prepare_state(options.state_directory, options.config_file)

    # HTTP starts last, so an open HTTP port implies an open TCP port.
    protocols = ["TCP", "HTTP"] if options.tcp_port else ["HTTP"]
    start_path = options.state_directory / "start.sql"
    start_path.write_text("".join(f"SYSTEM START LISTEN {protocol};" for protocol in protocols))
    # clickhouse-local runs until its input ends. It waits for a pipe without running a query.
    read_descriptor, write_descriptor = os.pipe()
    # Unless it is interactive, it aborts when a connection's thread throws, as after a reset by the
    # peer. Interactive mode needs a terminal as standard input.
    controller, terminal = os.openpty()
    os.dup2(terminal, 0)
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
    threading.Thread(
        target=end_input_on_sigterm, args=(write_descriptor, controller), daemon=True
    ).start()
    host, _, http_port = options.listen.rpartition(":")
    arguments = [
        "clickhouse",
        f"--log-level={os.environ.get('CLICKHOUSE_LOG_LEVEL', 'error')}",
        f"--path={options.state_directory}",
        f"--config-file={options.config_file}",
        f"--queries-file={start_path}",
        f"--queries-file=/proc/self/fd/{read_descriptor}",
        "--interactive",
        "--disable_suggestion",
        "--progress=off",
        f"--history_file={options.state_directory}/history",
        "--",
        # clickhouse-local gives this name to a database that ignores database_disk. Each user's
        # default_database must therefore be set.
        "--default_database=.embedded",
        f"--listen_host={host}",
        f"--http_port={http_port}",
        f"--tcp_port={options.tcp_port or 0}",
    ]
    run_clickhouse_local(options.library, arguments)
    # In interactive mode, the library prints the error of a failed start but does not return it.
    os._exit(0 if is_terminating.is_set() else 1)


if __name__ == "__main__":
    main()
