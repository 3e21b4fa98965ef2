"""Usage: build_archive.py OUTPUT_DIRECTORY

Builds a relocatable archive of the programs, every shared library except glibc, and the demo.
"""

import json
import platform
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import urllib3

import blobpool
import demo
import harness
from demo.generate_data import generate_parts
from harness import BIN_DIRECTORY, ROOT_DIRECTORY

TOOLCHAIN = (ROOT_DIRECTORY / ".toolchain").resolve()
PROGRAMS = ["blobpool", "s3-emulator"]
# The conda packages whose headers or static libraries are compiled into the programs.
COMPILED_PACKAGES = {"cli11", "indicators", "libarchive", "tomlplusplus"}


def run_command(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def find_toolchain_libraries(program: Path) -> dict[str, Path]:
    """Returns the files that `program` loads from the toolchain, by soname."""
    entries = re.findall(r"(\S+) => (/.*) \(0x", run_command("ldd", program))
    libraries = {soname: Path(path).resolve() for soname, path in entries}
    return {soname: path for soname, path in libraries.items() if path.is_relative_to(TOOLCHAIN)}


def stage_programs(prefix: Path) -> set[Path]:
    """Returns the bundled libraries."""
    libraries = {}
    for name in PROGRAMS:
        libraries.update(find_toolchain_libraries(BIN_DIRECTORY / name))
        program = shutil.copy(BIN_DIRECTORY / name, prefix / "bin")
        run_command(TOOLCHAIN / "bin/strip", "--strip-debug", program)
        run_command("patchelf", "--force-rpath", "--set-rpath", "$ORIGIN/../lib", program)
    for soname, path in libraries.items():
        shutil.copy(path, prefix / "lib" / soname)
    return set(libraries.values())


def stage_package_license(package: Path, license_name: str, directory: Path) -> None:
    if "GCC-exception" in license_name:
        (texts,) = package.glob("share/licenses/*")
        shutil.copytree(texts, directory)
        shutil.copy(ROOT_DIRECTORY / "packaging/licenses/GPL-3.0.txt", directory)
    else:
        shutil.copytree(package / "info/licenses", directory)
    if "LGPL" in license_name:
        # The recipe has the URL and SHA-256 of the source, and the build script.
        shutil.copytree(package / "info/recipe", directory / "source-recipe")


def stage_licenses(directory: Path, bundled_files: set[Path]) -> None:
    """Copies the license texts of the conda packages that own `bundled_files`."""
    summary_lines = []
    for prefix in (TOOLCHAIN, Path(sys.prefix).resolve()):
        for record_path in sorted(prefix.glob("conda-meta/*.json")):
            record = json.loads(record_path.read_text())
            files = (prefix / path for path in record["files"])
            if record["name"] in COMPILED_PACKAGES or not bundled_files.isdisjoint(files):
                summary_lines.append(f"{record['name']} {record['version']}: {record['license']}\n")
                stage_package_license(
                    Path(record["extracted_package_dir"]),
                    record["license"],
                    directory / record["name"],
                )
    (directory / "summary.txt").write_text("".join(summary_lines))


def stage_demo(prefix: Path) -> None:
    shutil.copy(ROOT_DIRECTORY / "packaging/blobpool-demo", prefix / "bin")
    generate_parts(prefix / "share/blobpool/demo-data")
    for package in (blobpool, demo, harness, urllib3):
        shutil.copytree(
            package.__path__[0],
            prefix / "share/blobpool/python" / package.__name__,
            ignore=shutil.ignore_patterns("__pycache__"),
        )


def stage_documents(prefix: Path) -> None:
    shutil.copytree(ROOT_DIRECTORY / "docs", prefix / "docs")
    # The manual links to these.
    for directory in ("bench", "spec", "src", "tests"):
        for pattern in ("README.md", "*/README.md", "*/*/README.md"):
            for path in (ROOT_DIRECTORY / directory).glob(pattern):
                target_directory = prefix / path.parent.relative_to(ROOT_DIRECTORY)
                target_directory.mkdir(parents=True, exist_ok=True)
                shutil.copy(path, target_directory)
    for name in ("README.md", "CHANGELOG.md", "LICENSE"):
        shutil.copy(ROOT_DIRECTORY / name, prefix)
    for name in (
        "alerts.yml",
        "haproxy.cfg",
        "blobpool.service",
        "blobpool-mount.conf",
        "clickhouse-blobpool.conf",
        "iam-policy.json",
    ):
        shutil.copy(ROOT_DIRECTORY / "packaging" / name, prefix / "share/blobpool")


def reset_owner(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    return entry.replace(
        uid=0, gid=0, uname="root", gname="root", mode=entry.mode & 0o755, deep=False
    )


def main() -> None:
    version = run_command(BIN_DIRECTORY / "blobpool", "--version").split()[-1]
    name = f"blobpool-{version}-linux-{platform.machine()}"
    archive_path = Path(sys.argv[1], f"{name}.tar.gz")
    archive_path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as staging_directory:
        prefix = Path(staging_directory, name)
        for directory in ("bin", "lib", "share/licenses"):
            (prefix / directory).mkdir(parents=True)
        bundled_files = stage_programs(prefix) | {Path(urllib3.__file__).resolve()}
        stage_licenses(prefix / "share/licenses", bundled_files)
        stage_demo(prefix)
        stage_documents(prefix)
        with tarfile.open(archive_path, "w:gz", compresslevel=3) as archive:
            archive.add(prefix, name, filter=reset_owner)
    print(archive_path)


if __name__ == "__main__":
    main()
