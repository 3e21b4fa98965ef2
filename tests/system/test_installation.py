"""The archive, the CMake package and the wheel work outside the checkout."""

import os
import subprocess
import sys
import tarfile
import zipfile
from pathlib import Path

import pytest

from harness import BIN_DIRECTORY, POOL_URL, ROOT_DIRECTORY, make_environment

pytestmark = pytest.mark.packaging

TOOLCHAIN = ROOT_DIRECTORY / ".toolchain"


def run_command(*command, **options):
    result = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    assert result.returncode == 0, f"{command}\n{result.stdout}{result.stderr}"
    return result.stdout


def check_licenses(directory):
    lines = (directory / "summary.txt").read_text().splitlines()
    licenses = {line.split()[0]: line.partition(": ")[2] for line in lines}
    assert {"libarchive", "libfuse3", "libgcc", "libstdcxx", "cli11"} <= licenses.keys()
    for package, name in licenses.items():
        assert any(path.is_file() for path in (directory / package).rglob("*")), package
        assert not name.startswith("GPL") or "WITH GCC-exception" in name, package


@pytest.mark.fleet
def test_archive_runs_the_demo_without_the_toolchain(tmp_path):
    builder = ROOT_DIRECTORY / "tools/build_archive.py"
    archive_path = run_command(ROOT_DIRECTORY / "scripts/python", builder, tmp_path).strip()
    with tarfile.open(archive_path) as archive:
        archive.extractall(tmp_path / "other location", filter="data")
    (prefix,) = (tmp_path / "other location").iterdir()
    # The test's own interpreter is the last resort for python3, and the demo ignores its packages.
    environment = {"PATH": f"{os.defpath}:{Path(sys.executable).parent}"}

    for program in ("blobpool", "s3-emulator"):
        libraries = run_command("ldd", prefix / "bin" / program, env=environment)
        assert f"{prefix}/bin/../lib/libstdc++" in libraries
        assert ".toolchain" not in libraries and "not found" not in libraries
    assert list(prefix.glob("lib/libfuse3.*"))
    check_licenses(prefix / "share/licenses")
    output = run_command(prefix / "bin/blobpool-demo", cwd=tmp_path, env=environment)

    assert "/ 0 bytes in blobs" in output


@pytest.mark.long
def test_example_embeds_a_member_through_find_package(cluster, tmp_path):
    cmake, prefix, build_directory = (
        TOOLCHAIN / "bin/cmake",
        tmp_path / "prefix",
        tmp_path / "build",
    )
    run_command(cmake, "--install", BIN_DIRECTORY.parent, "--prefix", prefix)
    run_command(
        *(cmake, "-S", ROOT_DIRECTORY / "examples/embed_member", "-B", build_directory),
        *("-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix};{TOOLCHAIN}"),
        f"-DCMAKE_C_COMPILER={TOOLCHAIN}/bin/clang",
        f"-DCMAKE_CXX_COMPILER={TOOLCHAIN}/bin/clang++",
    )
    run_command(cmake, "--build", build_directory)

    output = run_command(
        *(build_directory / "embed_member", POOL_URL, cluster.store.url, tmp_path / "state"),
        env=make_environment(cluster.store.get_credentials()),
    )

    assert output == "greeting.txt: Hello from an embedded member\n"
    client = cluster.start_member("replica", follow=["embedded"]).client
    assert client.read_file("events", "all_1_1_0", "greeting.txt").startswith(b"Hello")
    run_command(prefix / "bin/blobpool", "--version")


def test_wheel_installs_the_client_and_registers_its_file_system(member, tmp_path):
    python, site_directory = sys.executable, tmp_path / "site"
    source_directory = ROOT_DIRECTORY / "clients/python"
    run_command(python, "-m", "build", "-wn", "--outdir", tmp_path, source_directory)
    (wheel,) = tmp_path.glob("*.whl")
    run_command(
        python, "-m", "pip", "install", "--no-index", "--no-deps", "-t", site_directory, wheel
    )
    member.client.insert_part("events", "p", {"data": b"content"})
    program = (
        "import fsspec, sys\n"
        "print(fsspec.filesystem('blobpool', url=sys.argv[1]).read_text('events/p/data'))"
    )

    output = run_command(
        python, "-c", program, member.url, cwd=tmp_path, env={"PYTHONPATH": site_directory}
    )

    assert output == "content\n"
    assert "blobpool/py.typed" in zipfile.ZipFile(wheel).namelist()
    version = run_command(BIN_DIRECTORY / "blobpool", "--version").split()[-1]
    assert wheel.name.startswith(f"blobpool-{version}-")
