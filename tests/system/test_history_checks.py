"""Shows that each check of the history checker can fail: a valid history is altered in one way."""

import dataclasses
from collections.abc import Callable
from pathlib import Path
from time import monotonic
from time import time as get_unix_time

import pytest

from history.checks import find_violations
from history.fault_log import FaultLog
from history.model import compute_digest
from history.records import (
    Fault,
    History,
    Hold,
    Observation,
    Outcome,
    Read,
    Recovery,
    StatusSample,
    Write,
)
from history.scenarios import SCENARIOS
from history.violations import Promise
from history_examples import (
    make_exchange,
    make_failed_read,
    make_file_read,
    make_listing,
    make_promoted_insert,
    make_promoted_listing,
    make_race,
    make_refused_summary,
    make_valid_history,
)


def add_read(read: Read) -> Callable[[History], None]:
    return lambda history: history.reads.append(read)


def add_status_sample(time: float, process: str, epoch: int) -> Callable[[History], None]:
    sample = StatusSample(make_exchange("writer", time, process=process), "live", epoch)
    return lambda history: history.status_samples.append(sample)


def fail_final_file_read(history: History) -> None:
    exchange = make_exchange("reader", 51, Outcome.REFUSED)
    history.reads[-1] = dataclasses.replace(history.reads[-1], exchange=exchange, answer=None)


def add_hold(started_at: float, ended_at: float) -> Callable[[History], None]:
    return lambda history: history.holds.append(Hold("writer", started_at, ended_at))


def add_recovery(recovery: Recovery) -> Callable[[History], None]:
    return lambda history: history.recoveries.append(recovery)


def add_write(write: Write) -> Callable[[History], None]:
    return lambda history: history.writes.append(write)


def remove_refusals_of_former_writers(history: History) -> None:
    history.writes = [
        write for write in history.writes if write.attempts[-1].outcome != Outcome.NOT_WRITER
    ]


def set_insert_times(history: History, part: str, **times) -> None:
    (write,) = (write for write in history.writes if part in write.added_parts)
    write.attempts[0] = dataclasses.replace(write.attempts[0], **times)


def omit_part_with_late_acknowledgement(history: History) -> None:
    set_insert_times(history, "old", ended_at=13.9)
    history.reads.append(make_promoted_listing("reader", 13.1))


def add_race(*arguments) -> Callable[[History], None]:
    return lambda history: history.mutation_races.append(make_race(*arguments))


def add_wrong_answer(promise: Promise) -> Callable[[History], None]:
    observation = Observation(promise.name, "read", "conflict", "not_found")
    return lambda history: history.observations.append(observation)


def set_work_counts(**counts) -> Callable[[History], None]:
    def alter_history(history: History) -> None:
        history.work_samples[-1] = dataclasses.replace(history.work_samples[-1], **counts)

    return alter_history


def set_field(name: str, value: object) -> Callable[[History], None]:
    return lambda history: setattr(history, name, value)


ALTERATIONS: dict[str, tuple[Callable[[History], None], Promise]] = {
    "writer_lacks_acknowledged_part": (add_read(make_listing("writer", 2)), Promise.DURABILITY),
    "follower_ignores_min_position": (
        add_read(make_listing("reader", 6, "a", min_version=2)),
        Promise.DURABILITY,
    ),
    "outage_looks_like_not_found": (
        add_read(make_file_read("writer", 9, None)),
        Promise.DURABILITY,
    ),
    "blob_is_unreadable_after_cold_restart": (fail_final_file_read, Promise.COLD_RESTART),
    "follower_shows_void_write": (
        add_read(make_listing("reader", 52, "merged", "void")),
        Promise.FENCING,
    ),
    "held_write_is_acknowledged": (add_hold(6, 9), Promise.LATE_WRITE_IS_VOID),
    "write_that_began_before_the_hold_is_visible": (
        add_read(make_listing("writer", 31, "merged", "void")),
        Promise.LATE_WRITE_IS_VOID,
    ),
    "hold_affects_no_write": (set_field("holds", [Hold("writer", 10, 18)]), Promise.COVERAGE),
    "fsck_finds_a_missing_blob": (set_field("fsck_problems", ["missing"]), Promise.INTEGRITY),
    "blob_is_never_deleted": (set_field("remaining_blob_count", 1), Promise.RECLAMATION),
    "segment_is_never_deleted": (
        set_field("remaining_metadata_object_count", 1),
        Promise.RECLAMATION,
    ),
    "nothing_is_repacked": (set_field("repacked_byte_count", 0), Promise.COVERAGE),
    "run_ends_early": (set_field("remaining_blob_count", None), Promise.COVERAGE),
    "running_process_does_not_reply": (
        add_read(make_failed_read("writer", 20, Outcome.TIMED_OUT, has_reply=False)),
        Promise.EXPLICIT_REPLIES,
    ),
    "recovered_process_does_not_reply": (
        add_read(make_failed_read("reader", 32, Outcome.UNKNOWN, has_reply=False)),
        Promise.EXPLICIT_REPLIES,
    ),
    "read_fails_long_after_the_faults": (
        add_read(make_failed_read("writer", 60, Outcome.REFUSED)),
        Promise.NO_REMEMBERED_ERROR,
    ),
    "old_epoch_is_live_again": (add_status_sample(31, "first", 1), Promise.SINGLE_WRITER),
    "two_processes_share_an_epoch": (add_status_sample(31, "second", 2), Promise.SINGLE_WRITER),
    "merge_is_partly_visible": (
        add_read(make_listing("reader", 9, "b", "merged")),
        Promise.ATOMICITY,
    ),
    "file_has_wrong_bytes": (
        add_read(make_file_read("reader", 12, compute_digest(b"wrong"))),
        Promise.ATOMICITY,
    ),
    "part_is_visible_before_its_write": (
        add_read(make_listing("reader", 2.1, "a", "b")),
        Promise.ATOMICITY,
    ),
    "follower_loses_a_part": (add_read(make_listing("reader", 9)), Promise.MONOTONIC_READS),
    "refused_write_is_visible": (
        add_read(make_listing("writer", 6, "a", "b", "refused")),
        Promise.REFUSED_WRITE_HAS_NO_EFFECT,
    ),
    "read_fails_permanently": (
        add_read(make_failed_read("reader", 9, Outcome.UNEXPECTED)),
        Promise.EXPLICIT_ERRORS,
    ),
    "member_recovers_late": (add_recovery(Recovery(21, 52)), Promise.RECOVERY),
    "follower_never_catches_up": (
        add_recovery(Recovery(21, 51, {"reader": "read writer"})),
        Promise.RECOVERY,
    ),
    "process_exits": (
        lambda history: history.unexpected_exits.append("writer: exit_status=-6"),
        Promise.NO_RESTART,
    ),
    "fault_does_not_fire": (
        lambda history: history.faults.append(Fault("stall", 1, 2, has_fired=False)),
        Promise.COVERAGE,
    ),
    "new_writer_lacks_a_part_of_the_old_one": (
        add_read(make_promoted_listing("reader", 14)),
        Promise.DURABILITY,
    ),
    "new_writer_lacks_a_part_that_is_acknowledged_after_the_promotion": (
        omit_part_with_late_acknowledgement,
        Promise.DURABILITY,
    ),
    "new_writer_lacks_its_own_part": (
        add_read(make_promoted_listing("reader", 16, "old")),
        Promise.DURABILITY,
    ),
    "old_writer_commits_after_the_promotion": (
        add_write(make_promoted_insert("writer", "late", 17, Outcome.OK)),
        Promise.HANDOVER,
    ),
    "new_writer_refuses_a_write": (
        add_write(make_promoted_insert("reader", "late", 17, Outcome.NOT_WRITER)),
        Promise.HANDOVER,
    ),
    "mutation_loses_an_acknowledged_file": (
        add_race((Outcome.OK, Outcome.OK), "b"),
        Promise.MUTATION_ISOLATION,
    ),
    "refused_mutation_adds_its_file": (
        add_race((Outcome.OK, Outcome.INAPPLICABLE), "ab"),
        Promise.MUTATION_ISOLATION,
    ),
    "mutation_undoes_a_drop": (
        add_race((Outcome.OK, Outcome.OK), "ab", Outcome.OK),
        Promise.MUTATION_ISOLATION,
    ),
    "mutations_lose_the_part": (
        add_race((Outcome.OK, Outcome.OK), None),
        Promise.MUTATION_ISOLATION,
    ),
    "every_mutation_conflicts": (
        add_race((Outcome.INAPPLICABLE, Outcome.INAPPLICABLE), ""),
        Promise.MUTATION_ISOLATION,
    ),
    "no_former_writer_refuses_a_write": (remove_refusals_of_former_writers, Promise.COVERAGE),
    "listing_fails_after_the_repair": (
        add_read(make_refused_summary(66)),
        Promise.NO_REMEMBERED_ERROR,
    ),
    "direct_follower_refuses_a_listing_before_the_repair": (
        add_read(make_refused_summary(60, member="reader")),
        Promise.NO_REMEMBERED_ERROR,
    ),
    "listing_has_another_error_before_the_repair": (
        add_read(make_refused_summary(60, code="not_mounted")),
        Promise.NO_REMEMBERED_ERROR,
    ),
    "no_mutation_conflicts": (set_field("mutation_races", []), Promise.COVERAGE),
    "restart_reverts_the_follow_rules": (
        set_field("changed_follow_rules", {"reader": ["writer:e*"]}),
        Promise.DURABLE_FOLLOW_RULES,
    ),
    "dropped_blob_needs_a_full_round": (set_field("remaining_byte_count", 11), Promise.RECLAMATION),
    "resynchronizations_repeat": (
        set_work_counts(resynchronization_counts={"first": 11}),
        Promise.BOUNDED_WORK,
    ),
    "rounds_ignore_the_grace_window": (set_work_counts(generation=20), Promise.BOUNDED_WORK),
    "members_write_in_a_loop": (set_work_counts(put_count=1000), Promise.BOUNDED_WORK),
    "members_read_in_a_loop": (set_work_counts(get_count=1000), Promise.BOUNDED_WORK),
    **{
        f"wrong_answer_in_{run.__name__}": (add_wrong_answer(promise), promise)
        for run, promise in SCENARIOS.items()
    },
    "collector_deletes_nothing": (set_field("blob_delete_request_count", 0), Promise.COVERAGE),
}


def test_valid_history_has_no_violation() -> None:
    assert find_violations(make_valid_history()) == []


def test_new_writer_need_not_show_its_pending_write_when_the_promotion_returns() -> None:
    history = make_valid_history()
    set_insert_times(history, "new", started_at=12.9)
    history.reads.append(make_promoted_listing("reader", 14, "old"))
    assert find_violations(history) == []


@pytest.mark.parametrize("name", ALTERATIONS)
def test_altered_history_violates_the_expected_promise(name: str) -> None:
    alter_history, expected_promise = ALTERATIONS[name]
    history = make_valid_history()
    alter_history(history)
    assert expected_promise in {violation.promise for violation in find_violations(history)}


@pytest.mark.parametrize(("later_offset", "has_fired"), [(600, False), (-600, True)])
def test_clock_skew_fires_only_if_the_clock_jumps(
    tmp_path: Path, later_offset: float, has_fired: bool
) -> None:
    history = History(replicas={})
    history.status_samples = [
        StatusSample(make_exchange("writer", monotonic() + delay), "live", clock_offset=offset)
        for delay, offset in [(-10, 600), (10, later_offset)]
    ]
    path = tmp_path / "faults.log"
    path.write_text(f"{get_unix_time()} begin skew clock_skew writer\n{get_unix_time()} end\n")
    get_fault = FaultLog(path, history).wait_for_fault()
    assert get_fault().has_fired == has_fired


def test_every_promise_has_an_alteration() -> None:
    assert {promise for _, promise in ALTERATIONS.values()} == set(Promise)
