"""No fault loses or repeats a ClickHouse statement, or makes a reader's answer wrong."""

import pytest

from clickhouse_history.model import Step, TableHistory, ViolationError
from clickhouse_history.run import Run

SCHEDULES = {
    "kills": [
        *["kill_writer_member", "kill_writer_clickhouse"] * 4,
        *["kill_reader_member", "kill_reader_clickhouse", "lose_writer_disk"],
    ],
    "pauses": ["pause_reader_member", "pause_reader_clickhouse"],
    "promotions": ["promote_from_live_writer"] * 2 + ["promote_from_dead_writer"],
    "storm": ["storm"],
}


@pytest.mark.fleet
@pytest.mark.long
@pytest.mark.long
@pytest.mark.parametrize("schedule", SCHEDULES)
def test_every_answer_is_a_state_of_the_model(start_fleet, schedule):
    counts = Run(start_fleet(latency="s3"), seed=schedule).execute(SCHEDULES[schedule], 2)
    assert counts["insert_batch"] > 0 and counts["answers"] > 0


OLD, NEW, UPDATED = (0, 1, 10, 10), (0, 2, 10, 20), (0, 2, 10, 30)


@pytest.mark.parametrize(
    ("state", "first_index"),
    [((OLD, NEW), 1), ((), 1), ((OLD,), 2), (((0, 2, 20, 40),), 0), (((0, 2, 10, 0),), 0)],
    ids=["old_and_new_rows", "missing_rows", "older_state", "duplicate_rows", "default_values"],
)
def test_model_refuses_a_state_that_the_writer_did_not_have(state, first_index):
    history = TableHistory("d.t")
    history.steps += [
        Step("INSERT", (), (OLD,)),
        Step("REPLACE", (OLD,), (NEW,)),
        Step("UPDATE", (NEW,), (UPDATED,), is_atomic=False),
    ]
    assert history.find_step((UPDATED,), first_index) == 3
    with pytest.raises(ViolationError):
        history.find_step(state, first_index)
