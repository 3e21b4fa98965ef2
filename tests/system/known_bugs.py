"""Expected failures, for the bugs in docs/known-issues.md."""

from contextlib import contextmanager

import pytest


@contextmanager
def xfail_known_bug(name, *, is_race=False):
    """Expects an assertion in the block to fail, because of the bug in journal/bugs/`name`.md.

    A failure outside the block fails the test. So does a block that passes, unless `is_race`.
    """
    try:
        yield
    except AssertionError:
        pytest.xfail(f"journal/bugs/{name}.md")
    if not is_race:
        pytest.fail(f"the known bug {name} did not occur; if it is fixed, remove xfail_known_bug")
