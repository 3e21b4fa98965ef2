"""Each check of a generated script's history accepts what is allowed, and rejects the rest."""

from contextlib import contextmanager
from dataclasses import replace
from unittest.mock import Mock

import pytest

from generated_sql.availability import check_errors, check_outage_waits, classify_outage_waits
from generated_sql.consistency import check_answers, check_insert_order, find_staleness
from generated_sql.definitions import (
    FEATURES,
    FILE_ENGINES,
    MERGE_TREE_ENGINES,
    MERGE_TREE_STORAGES,
)
from generated_sql.deployment import READER, Deployment
from generated_sql.faults import FAULTS
from generated_sql.history import (
    Answer,
    Batch,
    Disruption,
    History,
    Interval,
    Key,
    Operation,
    Request,
    ViolationError,
)
from generated_sql.operations import OPERATIONS
from generated_sql.outcomes import Guarantee, check_outcome
from generated_sql.rows import parse_summary
from generated_sql.script import Selection, generate_script
from generated_sql.table_group import TableGroup
from harness.clickhouse import ClickHouseError

ROWS, UPDATED_ROWS = Batch(10, 10), Batch(10, 70)


def make_state(values):
    return {Key("t", 0, batch_id): value for batch_id, value in values.items()}


OPERATION_SEQUENCE = [
    Operation(0, 1, "CREATE", {Key("t"): ("filler",)}),
    Operation(2, 5, "INSERT", make_state({1: ROWS})),
    Operation(3, 4, "concurrent INSERT", make_state({2: ROWS})),
    Operation(6, 7, "REPLACE", make_state({1: None, 2: None, 3: ROWS, 4: ROWS})),
    Operation(8, 9, "UPDATE", make_state({3: UPDATED_ROWS, 4: UPDATED_ROWS}), is_atomic=False),
    Operation(10, 11, "INSERT", make_state({5: ROWS})),
]


def make_answer(values, time=20, **properties):
    state = {} if values is None else {Key("t"): ("filler",)} | make_state(values)
    return Answer(time, time, "server", "t", "t", state, **properties)


@contextmanager
def expect_violation(check):
    """With `check` None, expects none."""
    if check is None:
        yield
    else:
        with pytest.raises(ViolationError, match=f"^{check}:"):
            yield


ANSWER_CASES = {
    "stale_follower": ([make_answer({})], None),
    "either_concurrent_insert": ([make_answer({1: ROWS})], None),
    "mutation_in_progress": ([make_answer({3: ROWS, 4: UPDATED_ROWS})], None),
    "filtered_rows": ([make_answer({3: ROWS}, has_row_policy=True)], None),
    "unacknowledged_insert": ([make_answer({2: ROWS}, 4.5, is_from_writer=True)], None),
    "acknowledged_insert": ([make_answer({2: ROWS}, 5.5, is_from_writer=True)], "lost_statement"),
    "old_and_new_rows": ([make_answer(dict.fromkeys([1, 2, 3, 4], ROWS))], "partial_statement"),
    "half_of_the_new_rows": ([make_answer({3: ROWS})], "partial_statement"),
    "skipped_mutation": ([make_answer(dict.fromkeys([3, 4, 5], ROWS))], "reordered_statements"),
    "older_state": (
        [make_answer({3: ROWS, 4: UPDATED_ROWS}), make_answer({3: ROWS, 4: ROWS}, 21)],
        "went_back",
    ),
    "overlapping_queries": (
        [make_answer({1: ROWS}), replace(make_answer({}, 19), end_time=21)],
        None,
    ),
    "older_state_after_overlapping_queries": (
        [make_answer({1: ROWS}, 3), replace(make_answer({}, 2), end_time=4), make_answer({}, 5)],
        "went_back",
    ),
    "vanished_table": ([make_answer({}), make_answer(None, 21)], "went_back"),
    "duplicate_rows": ([make_answer({2: Batch(20, 20)})], "unknown_state"),
    "corrupt_column": ([make_answer({2: Batch(10, 10, is_intact=False)})], "unknown_state"),
    "unknown_batch": ([make_answer({9: ROWS})], "unknown_state"),
    "future_state": ([make_answer({2: ROWS}, 2.5)], "unknown_state"),
    "other_tenant": ([make_answer({1: ROWS, 2: ROWS}, has_row_policy=True)], "row_policy"),
}


@pytest.mark.parametrize("case", ANSWER_CASES)
def test_answer_must_be_a_state_of_the_table(case):
    answers, expected_check = ANSWER_CASES[case]
    with expect_violation(expected_check):
        check_answers(History(operations=OPERATION_SEQUENCE, answers=answers))


@pytest.mark.parametrize(("server", "expected_check"), [("first", None), (READER, "went_back")])
def test_restart_reverts_an_interrupted_detach_only_on_a_writer(server, expected_check):
    creation = OPERATION_SEQUENCE[0]
    restart = Operation(4, 5, "restart", creation.changes, is_memory_only=True)
    operations = [creation, Operation(2, 3, "DETACH", {Key("t"): None}), restart]
    answers = [
        replace(make_answer(values, 6 + index), server=server)
        for index, values in enumerate([{}, None, {}])
    ]
    with expect_violation(expected_check):
        check_answers(History(operations=operations, answers=answers))


@pytest.mark.parametrize(
    ("guarantee", "has_crashed", "values", "is_allowed"),
    [
        (Guarantee.ATOMIC, True, {1: ROWS, 2: ROWS}, True),
        (Guarantee.ATOMIC, True, {3: ROWS, 4: ROWS}, True),
        (Guarantee.ATOMIC, True, {1: ROWS, 2: ROWS, 3: ROWS}, False),
        (Guarantee.EVENTUALLY_WHOLE, True, {1: ROWS, 2: ROWS, 3: ROWS}, False),
        (Guarantee.ATOMIC_UNLESS_CRASHED, True, {1: ROWS, 2: ROWS, 3: ROWS}, True),
        (Guarantee.ATOMIC_UNLESS_CRASHED, False, {1: ROWS, 2: ROWS, 3: ROWS}, False),
        (Guarantee.ATOMIC_UNLESS_CRASHED, True, {2: ROWS, 3: ROWS}, False),
        (Guarantee.PER_PART, False, {2: ROWS, 3: ROWS}, True),
        (Guarantee.PER_PART, True, {3: Batch(5, 5)}, False),
    ],
)
def test_failed_statement_keeps_the_guarantee_of_a_local_disk(
    guarantee, has_crashed, values, is_allowed
):
    replacement, before = OPERATION_SEQUENCE[3], make_state({1: ROWS, 2: ROWS})
    with expect_violation(None if is_allowed else "failed_statement"):
        check_outcome(replacement, guarantee, before, make_state(values), has_crashed=has_crashed)


@pytest.mark.parametrize(
    ("applied_count", "expected_check"),
    [(1, "failed_statement"), (2, None), (3, "failed_statement")],
)
def test_failed_log_insert_with_a_view_is_atomic_in_each_table(applied_count, expected_check):
    keys = [Key(table, 0, batch_id) for table in ("main", "copy") for batch_id in (1, 2)]
    insert = Operation(0, 1, "INSERT", dict.fromkeys(keys, ROWS))
    actual = dict.fromkeys(keys[:applied_count], ROWS)
    with expect_violation(expected_check):
        check_outcome(insert, Guarantee.PER_TABLE, {}, actual, has_crashed=True)


@pytest.mark.parametrize(
    ("server", "start_time", "expected_check"),
    [("first", 4, None), ("first", 6, "unexpected_error"), ("reader", 4, "unexpected_error")],
)
def test_statement_may_fail_only_in_a_fault_of_its_server(server, start_time, expected_check):
    history = History(
        requests=[Request(start_time, 7, server, "INSERT", "QUERY_WAS_CANCELLED")],
        disruptions=[Disruption(3, 5, frozenset(["first"]))],
    )
    with expect_violation(expected_check):
        check_errors(history)


@pytest.mark.parametrize(
    ("properties", "error", "expected_check"),
    [
        ({}, "Resource temporarily unavailable", None),
        ({}, "No such file or directory", "unexpected_error"),
        ({"is_crash": True}, "no answer", None),
        ({"is_crash": True, "may_fail_selects": False}, "no answer", "unexpected_error"),
        ({"is_creation": True}, "Unknown table function", None),
        ({"is_creation": True}, "Resource temporarily unavailable", "unexpected_error"),
    ],
)
def test_disruption_explains_only_its_own_errors(properties, error, expected_check):
    history = History(
        requests=[Request(4, 7, "first", "SELECT", error)],
        disruptions=[Disruption(3, 5, frozenset(["first"]), **properties)],
    )
    with expect_violation(expected_check):
        check_errors(history)


@pytest.mark.parametrize(
    ("start_time", "end_time", "expected_check"),
    [(0, 14, None), (0, 16, "outage_wait"), (9, 40, "outage_wait"), (11, 40, None)],
)
@pytest.mark.parametrize(
    "statement",
    ["SELECT", "INSERT INTO d.t", "INSERT INTO local.g0_main", "ALTER TABLE d.t DROP PART 1"],
)
def test_statement_must_end_within_10_seconds_of_an_outage(
    statement, start_time, end_time, expected_check
):
    requests = [Request(start_time, end_time, "first", statement)]
    with expect_violation(expected_check):
        check_outage_waits(History(requests=requests, outages=[Interval(5, 20)]))


@pytest.mark.parametrize(
    ("blocker", "server", "statement", "expected_kind"),
    [
        ("DELETE FROM local.g0_main", "first", "SELECT * FROM local.g0_copy", "queued"),
        ("DELETE FROM local.g0_main", "first", "SELECT * FROM local.g1_main", "unexplained"),
        ("DELETE FROM local.g0_main", "second", "INSERT INTO local.g0_main", "unexplained"),
        ("DROP DATABASE d", "first", "SELECT * FROM d.g1_main", "queued"),
        ("DROP DATABASE d", "first", "SELECT * FROM e.g1_main", "unexplained"),
    ],
)
def test_only_an_unrefusable_statement_with_a_shared_lock_explains_a_wait(
    blocker, server, statement, expected_kind
):
    requests = [Request(4, 21, "first", blocker), Request(6, 21, server, statement)]
    waits = classify_outage_waits(History(requests=requests, outages=[Interval(5, 20)]))
    assert [kind for kind, _ in waits] == ["unrefusable", expected_kind]


@pytest.mark.parametrize(
    ("values", "expected_check"), [({1: ROWS, 2: ROWS}, None), ({2: ROWS}, "divergent_order")]
)
def test_servers_must_agree_on_the_order_of_concurrent_inserts(values, expected_check):
    answers = [make_answer({1: ROWS}, 4), make_answer(values, 4)]
    with expect_violation(expected_check):
        check_insert_order(History(operations=OPERATION_SEQUENCE, answers=answers))


def test_follower_is_stale_until_it_has_the_operations_before_a_given_time():
    history, answer = History(operations=OPERATION_SEQUENCE), make_answer({2: ROWS}, 5.9)
    assert not find_staleness(history, answer, 4.5)
    assert find_staleness(history, answer, 5.5)


def test_summary_detects_a_column_that_reads_as_zeros():
    header = ["p", "id", "count()", "sum(value)", "sum(filler)"]
    assert not parse_summary("t", [header, [0, 1, 10, 10, 0]])[Key("t", 0, 1)].is_intact


def test_seeds_are_reproducible_and_cover_every_option():
    selection = Selection({name: kind.weight for name, kind in FAULTS.items()})
    scripts = [generate_script(seed, selection) for seed in range(300)]
    assert scripts[7] == generate_script(7, selection)
    workloads = [workload for script in scripts for workload in script.workloads]
    definitions = [workload.definition for workload in workloads]
    assert {name for script in scripts for name in script.faults} == set(FAULTS)
    assert {name for workload in workloads for name in workload.operation_weights} == set(
        OPERATIONS
    )
    assert {name for definition in definitions for name in definition.features} >= set(FEATURES)
    assert {definition.engine for definition in definitions} >= {*MERGE_TREE_ENGINES, *FILE_ENGINES}
    assert {definition.storage for definition in definitions} >= set(MERGE_TREE_STORAGES)


def test_failover_awaits_every_table_that_cannot_be_absent():
    definition = generate_script(1, Selection({"kill_member": 1})).workloads[0].definition
    group = TableGroup(Deployment({}, History()), definition, "first")
    created, dropped = {Key(group.main): ("filler",)}, {Key(group.main): None}
    for changes, expected_while_pending, expected_after_commit in [
        (created, [], [group.main]),
        ({Key(group.twin): ("filler",)}, [group.main], [group.main, group.twin]),
        ({Key(group.main, 0, 1): None, Key(group.twin): None}, [group.main], [group.main]),
        (dropped, [], []),
    ]:
        operation = group.begin_operation("statement", changes)
        assert group.list_existing_tables() == expected_while_pending
        group.commit_operation(operation)
        assert group.list_existing_tables() == expected_after_commit


def test_recorded_error_keeps_its_code_and_omits_the_stack_trace():
    message = "Bytes read: 0. Bytes expected: 8. (CANNOT_READ_ALL_DATA)"
    server = Mock(run_query=Mock(side_effect=ClickHouseError(f"{message}\n\n0. DB::Exception")))
    deployment = Deployment({READER: server}, History())
    with pytest.raises(ClickHouseError):
        deployment.send_statement(READER, "SELECT")
    assert deployment.history.requests[0].error == message
