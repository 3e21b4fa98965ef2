"""The known issues, the open bugs of the journal and the expected failures agree."""

import re

from harness import ROOT_DIRECTORY
from known_issues import format_pages, list_open_bugs


def test_generated_pages_list_the_open_bugs():
    for path, content in format_pages().items():
        assert path.read_text() == content, "run scripts/python tools/known_issues.py"


def test_exactly_the_open_bugs_have_an_expected_failure():
    names = {
        name
        for path in ROOT_DIRECTORY.glob("tests/system/regressions/**/*.py")
        for name in re.findall(r'xfail_known_(?:bug|race)\(\s*"(\w+)"', path.read_text())
    }
    assert names == {bug.name for bug in list_open_bugs()}
