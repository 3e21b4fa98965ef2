"""Concurrent mutations of one part, sometimes beside its drop, and their check."""

import uuid
from collections.abc import Iterator

from blobpool.tar_stream import TarStream
from harness import map_in_parallel
from history.client import RecordingClient
from history.endpoint import ConflictError, FailedRequestError, NotFoundError, make_part_path
from history.model import Query, QueryKind
from history.records import NO_EFFECT_OUTCOMES, MutationRace, Outcome
from history.topology import RACE_TABLE_SUFFIX
from history.violations import Promise, Violation

BASE_PATH = "base.bin"
ADDED_PATHS = ("a.bin", "b.bin", "c.bin")
DROP_PROBABILITY = 0.3


def run_mutation_race(client: RecordingClient, member: str) -> None:
    """Inserts a part, races mutations that each add one file to it, lists it, and drops it."""
    endpoint = client.choose_endpoint(member)
    table, part = member + RACE_TABLE_SUFFIX, uuid.uuid4().hex

    def send_request(path: str | None) -> None:
        query = {"base": part, "replace": part} if path in ADDED_PATHS else None
        body = b"".join(TarStream({path: part.encode()})) if path else None
        try:
            method = "PUT" if path else "DELETE"
            endpoint.send_request(method, make_part_path(table, part), query, body=body)
        except (ConflictError, NotFoundError) as error:
            if not query:
                raise
            raise FailedRequestError(Outcome.INAPPLICABLE, str(error)) from error

    def write_part(path: str | None) -> Outcome:
        """Drops the part if `path` is None."""
        exchange, _ = endpoint.record_exchange(f"race {part} {path}", lambda: send_request(path))
        client.history.maintenance_exchanges.append(exchange)
        return exchange.outcome

    if write_part(BASE_PATH) != Outcome.OK:
        return
    paths = [*ADDED_PATHS, *[None] * (client.generator.random() < DROP_PROBABILITY)]
    outcomes = dict(zip(paths, map_in_parallel(write_part, paths), strict=True))
    exchange, files = endpoint.run_query(table, Query(QueryKind.FILES, part))
    client.history.maintenance_exchanges.append(exchange)
    if exchange.outcome == Outcome.OK:
        mutation_outcomes = {path: outcomes[path] for path in ADDED_PATHS}
        final_paths = None if files is None else tuple(files)
        race = MutationRace(exchange, mutation_outcomes, outcomes.get(None), final_paths)
        client.history.mutation_races.append(race)
    write_part(None)


def check_mutation_race(race: MutationRace) -> Iterator[Violation]:
    outcomes = {**race.mutation_outcomes, BASE_PATH: Outcome.OK}
    required_paths = {path for path in outcomes if outcomes[path] == Outcome.OK}
    allowed_paths = {path for path in outcomes if outcomes[path] not in NO_EFFECT_OUTCOMES}
    if race.final_paths is None:
        is_valid = race.drop_outcome not in (None, *NO_EFFECT_OUTCOMES)
    else:
        is_valid = (
            race.drop_outcome != Outcome.OK
            and required_paths <= set(race.final_paths) <= allowed_paths
            # The first mutation to commit finds its base unchanged.
            and set(race.mutation_outcomes.values()) != {Outcome.INAPPLICABLE}
        )
    if not is_valid:
        yield Violation(Promise.MUTATION_ISOLATION, str(race))
