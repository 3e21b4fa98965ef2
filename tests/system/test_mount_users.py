"""A mount whose member is not root, and the systemd units that run it."""

import os
import pwd
import re
import shlex
import shutil
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import BIN_DIRECTORY, ROOT_DIRECTORY
from harness.process import bind_to_parent

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its user")

# The test's own mount namespace gets the /dev/fuse and /etc/fuse.conf of a usual distribution.
NAMESPACE_SCRIPT = """
mount -t tmpfs -o mode=0755 none "$0"
mknod -m 0666 "$0/fuse" c 10 229
mount --bind "$0/fuse" /dev/fuse
if [ -e /etc/fuse.conf ]; then mount --bind /dev/null /etc/fuse.conf; fi
install -d -o nobody "$0/state"
install -d -o nobody -m 0555 "$0/mount"
echo; exec sleep infinity
"""
COLUMN_PATH = ".clickhouse/store/abc/abc-1/all_1_1_0/id.bin"
WRITE_COLUMN = f"mkdir -p $(dirname {COLUMN_PATH}); echo 1 > {COLUMN_PATH}"


def format_user_prefix(user):
    return [
        "setpriv",
        f"--reuid={user}",
        f"--regid={pwd.getpwnam(user).pw_gid}",
        "--clear-groups",
        "--pdeathsig=KILL",
    ]


class Host:
    """A member and its clients, in a private mount namespace."""

    def __init__(self, cluster, directory, namespace_pid, arguments):
        self._arguments = arguments
        self.cluster = cluster
        self.directory = directory
        self.prefix = ["nsenter", "--mount", f"--target={namespace_pid}"]

    def start_member(self, prefix, mount_user):
        arguments = ["--mount", self.directory / "mount", "--mount-user", mount_user]
        arguments += ["--mount-resume-timeout", "5s", *self._arguments]
        member = self.cluster.create_member("writer", arguments=arguments)
        member.command[member.command.index("--state-directory") + 1] = self.directory / "state"
        member.command = [*self.prefix, *prefix, *member.command]
        member.restart()
        return member

    def format_command(self, user, script):
        return [
            *self.prefix,
            *format_user_prefix(user),
            "sh",
            "-ec",
            f'cd "$0"; {script}',
            self.directory / "mount",
        ]

    def run_script(self, user, script):
        return subprocess.run(
            self.format_command(user, script), capture_output=True, text=True, check=False
        )


@pytest.fixture
def host(cluster, require_tool, unanswered_agent_arguments):
    require_tool(Path("/dev/fuse"))
    if not all(path.stat().st_mode & 1 for path in (BIN_DIRECTORY / "blobpool").resolve().parents):
        pytest.skip("other users cannot enter the build directory")
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        command = bind_to_parent(["unshare", "--mount", "sh", "-ec", NAMESPACE_SCRIPT, directory])
        with subprocess.Popen(command, stdout=subprocess.PIPE) as namespace:
            assert namespace.stdout.readline() == b"\n"
            yield Host(cluster, Path(directory), namespace.pid, unanswered_agent_arguments)
            namespace.kill()


@pytest.mark.parametrize("member_user", ["nobody", "root"])
def test_member_serves_and_protects_an_unprivileged_user(host, member_user):
    member = host.start_member(format_user_prefix(member_user), mount_user="nobody")
    script = f"echo 1 > file; sync file; {WRITE_COLUMN}; exec 3< {COLUMN_PATH}; echo; read line"
    command = host.format_command("nobody", script)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        assert reader.stdout.readline() == b"\n"
        for stop_member in (member.kill, member.terminate):
            stop_member()
            member.restart(keep_mount=True)
        assert member.read_log().count("mount_resumed") == 2 and reader.poll() is None
        member.kill()
        assert reader.wait(timeout=60) == -signal.SIGKILL
    for _ in range(2):
        member.restart()
        assert host.run_script("nobody", "cat file").stdout == "1\n"
        assert member.terminate() == 0


def test_engine_that_the_member_cannot_kill_is_refused(host):
    member = host.start_member(["setpriv", "--bounding-set=-setuid,-kill"], mount_user="nobody")
    assert (
        host.run_script(
            "nobody", f"{WRITE_COLUMN}; echo 1 | tee file > .clickhouse/file; cat file"
        ).stdout
        == "1\n"
    )
    for path in [COLUMN_PATH, ".clickhouse/file"]:
        assert "Operation not permitted" in host.run_script("nobody", f"cat {path}").stderr
    assert "mount_reader_refused" in member.read_log()


@pytest.mark.parametrize("is_parent_private", [False, True])
def test_other_user_cannot_stat_a_cached_entry(host, is_parent_private):
    if is_parent_private:
        host.run_script("root", "chown nobody ..; chmod 0700 ..").check_returncode()
    member = host.start_member([], mount_user="nobody")
    host.run_script("nobody", f"{WRITE_COLUMN}; mkdir events; ln -s a events/b").check_returncode()
    for path in (COLUMN_PATH, "events", "events/b"):
        stat = f"stat --format=%s {host.directory}/mount/{path}"
        other_user = " ".join(format_user_prefix("daemon"))
        result = host.run_script("root", f"{stat}; ls -l; {other_user} {stat}")
        assert "Permission denied" in result.stderr, path
    assert ("mount_cache_restricted" in member.read_log()) != is_parent_private


def test_service_raises_the_read_ahead_of_an_unprivileged_member(host):
    if not os.access("/sys/class/bdi", os.W_OK):
        pytest.skip("/sys is read-only")
    host.start_member(format_user_prefix("nobody"), mount_user="nobody")
    device = host.run_script("nobody", "mountpoint -d .").stdout.strip()
    unit = (ROOT_DIRECTORY / "packaging/blobpool-mount.conf").read_text()
    for command in re.findall(r"^ExecStartPost=-\+(.*)", unit, re.MULTILINE):
        script = command.replace("$$", "$").replace("/mnt/blobpool", f"{host.directory}/mount")
        subprocess.run([*host.prefix, *shlex.split(script)], check=True)
    assert Path(f"/sys/class/bdi/{device}/read_ahead_kb").read_text() == "1024\n"


def test_service_is_ready_only_once_it_has_mounted(cluster):
    holder = cluster.start_member("writer", mount=True)
    standby = cluster.create_member("writer", mount=True)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind("")  # Selects an abstract address.
        standby.environment["NOTIFY_SOCKET"] = f"@{manager.getsockname()[1:].decode()}"
        standby.start()
        standby.wait_for_state("standby")
        manager.settimeout(1)
        with pytest.raises(TimeoutError):
            manager.recv(100)
        holder.terminate()
        manager.settimeout(60)
        assert manager.recv(100).startswith(b"FDSTORE=1")
        assert manager.recv(100) == b"READY=1"
        assert standby.mount.is_mount()


def test_units_are_valid(tmp_path, require_tool):
    packaging = ROOT_DIRECTORY / "packaging"
    unit = (packaging / "blobpool.service").read_text()
    (tmp_path / "blobpool.service").write_text(
        unit.replace("/opt/blobpool/bin", str(BIN_DIRECTORY))
    )
    (tmp_path / "clickhouse-server.service").write_text("[Service]\nExecStart=true\n")
    drop_ins = {"blobpool": "blobpool-mount.conf", "clickhouse-server": "clickhouse-blobpool.conf"}
    for service, name in drop_ins.items():
        (tmp_path / f"{service}.service.d").mkdir()
        shutil.copy(packaging / name, tmp_path / f"{service}.service.d")
    command = [require_tool("systemd-analyze"), "verify", *tmp_path.glob("*.service")]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0 and "blobpool" not in result.stderr, result.stderr
