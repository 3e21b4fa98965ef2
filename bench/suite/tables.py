"""Turns results into the Markdown tables of the manual."""

import re
from collections.abc import Iterable, Sequence

from suite.definitions import LOCAL_DISK, POOL, S3_DISK, Figure, Group, Scenario, Target
from suite.groups import GROUPS
from suite.results import Results, Run

_BASELINE_TITLES = {S3_DISK: "`s3` disk", LOCAL_DISK: "Local disk"}


def _format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 99.95 else f"{value:.3g}"


def _format_target(target: Target | None) -> str:
    if target is None:
        return ""
    sign = "≥" if target.is_minimum else "≤"
    if not target.is_relative:
        return f"{sign} {_format_number(target.bound)}"
    return f"{sign} `s3`" if target.bound == 1 else f"{sign} {target.bound:g} × `s3`"


def _format_value(scenario: Scenario, figure: Figure, run: Run, storage: str, is_own: bool) -> str:
    def find_value(storage: str) -> float | None:
        return run.reports.get(scenario.get_label(figure, storage) or "", {}).get(figure.name)

    # The answers are verified last, so no figure of a failed run counts.
    if run.error:
        return "**failed**"
    if (value := find_value(storage)) is None:
        return "**timeout**"
    has_target = is_own and storage == POOL
    is_missed = has_target and figure.target and figure.target.is_missed(value, find_value(S3_DISK))
    return f"**{_format_number(value)}**" if is_missed else _format_number(value)


def _join_values(values: Iterable[str], as_range: bool) -> str:
    texts = list(values)
    if as_range and texts and not any(text.startswith("**") for text in texts):
        texts.sort(key=lambda text: float(text.replace(",", "")))
        return "\N{EN DASH}".join(dict.fromkeys([texts[0], texts[-1]]))
    return ("; " if any("," in text for text in texts) else ", ").join(texts)


def _format_table(group: Group, runs: Sequence[Run], commit: str) -> str:
    """The pool's cells have every run, and the others a range. Empty columns are omitted."""
    other_builds = dict.fromkeys(run.build for run in runs if run.build != commit)
    columns = [
        ("Pool", commit, POOL),
        *((build, build, POOL) for build in other_builds),
        *((title, commit, storage) for storage, title in _BASELINE_TITLES.items()),
    ]
    rows = [["Figure", "Target", *(title for title, _, _ in columns)]]
    for scenario in group.scenarios:
        for figure in scenario.figures:
            cells = [
                _join_values(
                    (
                        _format_value(scenario, figure, run, storage, build == commit)
                        for run in runs
                        if (run.scenario, run.build) == (scenario.name, build)
                        and scenario.get_label(figure, storage)
                    ),
                    as_range=(build, storage) != (commit, POOL),
                )
                for _, build, storage in columns
            ]
            if any(cells):
                rows.append([figure.title, _format_target(figure.target), *cells])
    header, *body = zip(
        *(column for column in zip(*rows, strict=True) if any(column[1:])), strict=True
    )
    lines = [f"| {' | '.join(row)} |" for row in (header, *body)]
    return "\n".join([lines[0], "|---" * len(header) + "|", *lines[1:]])


def format_tables(all_results: Sequence[Results]) -> dict[str, str]:
    """Returns the table of each group that has runs, followed by its commit and processors."""
    tables = {}
    for group in GROUPS:
        names = {scenario.name for scenario in group.scenarios}
        pairs = [(one, run) for one in all_results for run in one.runs if run.scenario in names]
        if not pairs:
            continue
        sources = {(one.commit, one.is_smoke_test) for one, _ in pairs}
        if len(sources) > 1:
            raise ValueError(f"group={group.name} mixes several (commit, is_smoke_test)={sources}")
        [(commit, is_smoke_test)] = sources
        runs = [run for _, run in pairs]
        machines = " and ".join(dict.fromkeys(one.machine.split(",")[0] for one, _ in pairs))
        tables[group.name] = (
            f"{_format_table(group, runs, commit)}\n\n"
            f"`run_benchmarks.py {group.name}{' --smoke' * is_smoke_test}` at {commit}, on"
            f" {machines}, with up to {max(run.steal_percent for run in runs):g}% steal time."
        )
    return tables


def update_page(text: str, tables: dict[str, str]) -> str:
    """Replaces what `text` has between `<!-- GROUP -->` and `<!-- /GROUP -->`, for each table."""
    for name, table in tables.items():
        start, end = f"<!-- {name} -->", f"<!-- /{name} -->"
        match = re.search(f"(?s){start}.*?{end}", text)
        if match is None:
            raise ValueError(f"the page lacks the markers {start} and {end}")
        text = f"{text[: match.start()]}{start}\n\n{table}\n\n{end}{text[match.end() :]}"
    return text
