"""The states that a writer's table has had.

A state is a sorted tuple of batches. A batch is (partition, batch_id, row_count, value_sum), and is
written by one INSERT, so it is always in one part.
"""

from dataclasses import dataclass


class ViolationError(AssertionError):
    """A server has given an answer that the model does not allow."""


@dataclass
class Step:
    statement: str
    before: tuple
    after: tuple
    # False for a mutation, an ATTACH, and a statement that a crash has interrupted: on a local disk
    # too, they take effect part by part.
    is_atomic: bool = True

    def allows(self, state):
        if self.is_atomic:
            return state == self.after
        before, after = set(self.before), set(self.after)
        kept_ids = {batch[1] for batch in before} & {batch[1] for batch in after}
        return set(state) <= before | after and kept_ids <= {batch[1] for batch in state}


class TableHistory:
    """One thread appends each step before it sends the statement."""

    def __init__(self, table):
        self.table = table
        self.steps = [Step("CREATE TABLE", (), ())]

    def find_step(self, state, first_index):
        """Returns the first index, from `first_index` on, whose step allows `state`."""
        steps = list(self.steps)
        for index in range(first_index, len(steps)):
            if steps[index].allows(state):
                return index
        candidates = "\n".join(f"{step.statement}: {step.after}" for step in steps[first_index:])
        raise ViolationError(f"{self.table} has state={state}, which is none of:\n{candidates}")


def fetch_state(server, table):
    rows = server.run_query(
        f"SELECT p, batch_id, count(), COLUMNS('^value') APPLY sum FROM {table}"
        " GROUP BY p, batch_id ORDER BY p, batch_id"
    )
    return tuple(map(tuple, rows))
