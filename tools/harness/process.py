"""Server processes that never outlive the harness, and their ports."""

import os
import re
import signal
import socket
import subprocess
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from harness.waiting import wait_until

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("BLOBPOOL_BIN_DIRECTORY", ROOT_DIRECTORY / "build/bin"))

_USER_VARIABLE_PREFIXES = ("AWS_", "BLOBPOOL_GATEWAY", "BLOBPOOL_READ", "BLOBPOOL_TOKEN")
_SANITIZER_REPORT = re.compile(r"(?:ERROR|WARNING): \w+Sanitizer|: runtime error: ")
# Longer than any timeout of a call that waits for another thread.
_HELD_CALL_SECONDS = 8
_CRASH_SIGNALS = {signal.SIGABRT, signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGSEGV}
_CRASH_SIGNALS |= {signal.SIGPIPE, signal.SIGTRAP}

# The kernel sends the parent-death signal when the parent *thread* ends, so one long-lived thread
# starts every process.
_spawner = ThreadPoolExecutor(1)


def make_environment(variables: Mapping[str, str]) -> dict[str, str]:
    """Returns os.environ plus `variables`, without the user's credentials and proxies."""
    inherited = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith(_USER_VARIABLE_PREFIXES) and not name.lower().endswith("_proxy")
    }
    return inherited | {
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        "AWS_REGION": "us-east-1",
        **variables,
    }


def bind_to_parent(command: Sequence[str | Path]) -> list[str | Path]:
    """Returns `command` in a form that is killed when the thread that starts it ends."""
    return ["setpriv", "--pdeathsig", "KILL", "--", *command]


class ReservedPort:
    """A loopback port that no other program is assigned, even while its server is down.

    The reservation is a bound socket that does not listen. A server with SO_REUSEADDR can bind too.
    """

    def __init__(self) -> None:
        self._socket = socket.socket()
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._socket.bind(("127.0.0.1", 0))
        self.number: int = self._socket.getsockname()[1]
        self.address = f"127.0.0.1:{self.number}"
        self.url = f"http://{self.address}"

    def is_listening(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.number)) == 0

    def close(self) -> None:
        self._socket.close()


class ServerProcess:
    """A restartable process that listens on `port`. All its runs append to `log_path`.

    A change to `command` or `environment` applies to the next start().
    """

    def __init__(self, log_path: Path) -> None:
        self.port = ReservedPort()
        self.url = self.port.url
        self.log_path = log_path
        self.command: Sequence[str | Path] = []
        self.environment: dict[str, str] = {}
        self._runs: list[subprocess.Popen[bytes]] = []

    @property
    def pid(self) -> int:
        return self._runs[-1].pid

    def is_running(self) -> bool:
        return bool(self._runs) and self._runs[-1].poll() is None

    def start(self) -> None:
        """Returns without waiting for the listener."""
        if self.is_running():
            raise RuntimeError(f"{self.log_path.stem} is already running: pid={self.pid}")
        with self.log_path.open("ab") as log:
            spawn = _spawner.submit(
                subprocess.Popen[bytes],
                bind_to_parent(self.command),
                env=make_environment(self.environment),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                # The kernel sends SIGHUP to a group with a paused process if it becomes orphaned.
                start_new_session=True,
            )
            self._runs.append(spawn.result())

    def kill(self) -> None:
        """Sends SIGKILL, if the process is running, and waits for its exit."""
        if self._runs:
            self._runs[-1].kill()
            self._runs[-1].wait()

    def terminate(self, timeout: float = 60) -> int:
        """Sends SIGTERM and returns the exit status."""
        self.send_signal(signal.SIGTERM)
        return self.wait_for_exit(timeout)

    def pause(self) -> None:
        """Returns when every thread has stopped, which is later than the signal's delivery.

        The mount can hold a call until another thread continues. After _HELD_CALL_SECONDS, a thread
        that still waits in the kernel counts as stopped, because it stops when its call returns.
        """
        self.send_signal(signal.SIGSTOP)
        options = os.WSTOPPED | os.WEXITED | os.WNOHANG | os.WNOWAIT
        held_time = time.monotonic() + _HELD_CALL_SECONDS

        def has_stopped() -> bool:
            if not self.is_running() or os.waitid(os.P_PID, self.pid, options):
                return True
            return time.monotonic() > held_time and all(
                re.search(r"^State:\s+[TD]", path.read_text(), re.MULTILINE)
                for path in Path(f"/proc/{self.pid}/task").glob("*/status")
            )

        wait_until(has_stopped, f"{self.log_path.stem} has stopped", interval=0.001)

    def resume(self) -> None:
        self.send_signal(signal.SIGCONT)

    def send_signal(self, signal_number: int) -> None:
        self._runs[-1].send_signal(signal_number)

    def wait_for_exit(self, timeout: float = 60) -> int:
        return self._runs[-1].wait(timeout)

    def wait_until_listening(self, timeout: float = 90) -> None:
        def is_listening() -> bool:
            self.require_running()
            return self.port.is_listening()

        wait_until(is_listening, f"{self.log_path.stem} listens", timeout=timeout, interval=0.01)

    def require_running(self) -> None:
        if not self.is_running():
            status = self._runs[-1].returncode
            raise RuntimeError(f"exit status {status}\n{self.format_log_tail()}")

    def list_open_paths(self) -> list[Path]:
        paths = []
        for descriptor in Path(f"/proc/{self.pid}/fd").iterdir():
            with suppress(FileNotFoundError):  # The process has closed it meanwhile.
                paths.append(descriptor.readlink())
        return paths

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace") if self._runs else ""

    def format_log_tail(self, line_count: int = 30) -> str:
        status = self._runs[-1].poll() if self._runs else None
        title = f"--- {self.log_path}" + ("" if status is None else f" (exit_status={status})")
        return "\n".join([title, *self.read_log().splitlines()[-line_count:]])

    def find_crash_report(self) -> str | None:
        """Describes a sanitizer report or a fatal signal of any run."""
        log = self.read_log()
        if match := _SANITIZER_REPORT.search(log):
            return f"--- {self.log_path}\n{log[match.start() :][:12_000]}"
        for run in self._runs:
            if -(run.poll() or 0) in _CRASH_SIGNALS:
                return f"{signal.Signals(-run.returncode).name}\n{self.format_log_tail()}"
        return None

    def close(self) -> None:
        self.kill()
        self.port.close()


def get_peak_memory_mib(process: ServerProcess) -> float:
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) / 1024 for line in lines if line.startswith("VmHWM"))
