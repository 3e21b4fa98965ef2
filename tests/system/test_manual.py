"""The manual's links resolve, and it names every command, flag, route and client method."""

import getpass
import inspect
import os
import re
import subprocess

import pytest

from blobpool import Client
from harness import BIN_DIRECTORY, ROOT_DIRECTORY

MANUAL_PAGES = sorted((ROOT_DIRECTORY / "docs").glob("*.md"))
MANUAL_TEXT = "\n".join(page.read_text() for page in MANUAL_PAGES)


def read_prose(page):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


def list_anchors(page):
    """Returns the anchors that GitHub derives from the headings of `page`."""
    headings = re.findall(r"(?m)^#+ (.*)", read_prose(page))
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_link_valid(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def list_commands_and_flags(*command):
    """Returns the subcommands and long flags of `command`, recursively, without leading dashes."""
    help_text = subprocess.check_output([*command, "--help"], text=True)
    names = set(re.findall(r"--([a-z][a-z-]+)", help_text))
    for subcommand in re.findall(r"(?m)^  ([a-z-]+)", help_text.partition("SUBCOMMANDS:")[2]):
        names |= {subcommand, *list_commands_and_flags(*command, subcommand)}
    return names


def test_relative_links_and_anchors_resolve():
    pages = [*MANUAL_PAGES, *ROOT_DIRECTORY.glob("*.md"), *ROOT_DIRECTORY.glob("journal/*.md")]
    for directory in ("bench", "spec", "src", "tests"):
        pages += (ROOT_DIRECTORY / directory).rglob("README.md")
    links = [
        (page, link)
        for page in pages
        if "node_modules" not in page.parts
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page))
    ]
    assert links
    assert [f"{page.name}: {link}" for page, link in links if not is_link_valid(page, link)] == []


def test_journal_index_has_one_line_for_each_decision():
    index = ROOT_DIRECTORY / "journal/README.md"
    names = [page.name for page in index.parent.glob("*.md") if page != index]
    entries = re.findall(r"(?m)^- \[.*?\]\((.*?)\): \S", index.read_text())
    assert sorted(entries) == sorted(names), f"add or remove the differing lines in {index}"


@pytest.mark.parametrize("program", ["blobpool", "s3-emulator"])
def test_manual_names_every_command_and_flag(program):
    names = list_commands_and_flags(BIN_DIRECTORY / program)
    code_spans = " ".join(re.findall(r"`([^`\n]+)`", MANUAL_TEXT))
    assert "listen" in names
    assert names - set(re.findall(r"[a-z][a-z-]+", code_spans)) == set()


def test_configuration_file_of_the_guide_is_valid(tmp_path):
    guide = (ROOT_DIRECTORY / "docs/guide.md").read_text()
    [configuration] = re.findall(r"(?s)```toml\n(.*?)```", guide)
    path = tmp_path / "blobpool.toml"
    path.write_text(configuration)
    existing_user = ["--mount-user", getpass.getuser()]
    subprocess.run(
        [BIN_DIRECTORY / "blobpool", "serve", "--config", path, "--check", *existing_user],
        env=os.environ | {"BLOBPOOL_TOKEN": "replace-with-a-random-value"},
        check=True,
    )


def test_manual_names_every_route():
    routes = {
        route.replace("...", "")
        for source in (ROOT_DIRECTORY / "src/server").rglob("*.cc")
        for route in re.findall(r'"(/v1/[^"]+)"', source.read_text())
    }
    assert "/v1/status" in routes
    assert routes - set(re.findall(r"/v1/[\w/{}]+", MANUAL_TEXT)) == set()


def test_manual_names_every_method_of_the_python_client():
    methods = {name for name, _ in inspect.getmembers(Client, inspect.isfunction)}
    documented = re.findall(r"`(\w+)\(", (ROOT_DIRECTORY / "docs/python-client.md").read_text())
    assert "insert_part" in methods
    assert {name for name in methods if not name.startswith("_")} - set(documented) == set()
