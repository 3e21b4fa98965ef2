"""The clients that write and query the tables while the faults occur."""

import random
import threading

from generated_sql.claims import Claim
from generated_sql.definitions import choose_option
from generated_sql.deployment import READER, Deployment
from generated_sql.history import Answer, Key
from generated_sql.operations import OPERATIONS, OperationKind, Scope
from generated_sql.operations.context import Context
from generated_sql.rows import PARTITIONS
from generated_sql.script import Workload
from generated_sql.table_group import TableGroup
from harness.clickhouse import ClickHouseError

MEAN_OPERATION_INTERVAL_SECONDS = 0.05
MEAN_QUERY_INTERVAL_SECONDS = 0.04
CLAIM_TIMEOUT_SECONDS = 0.5
# To save CPU time in a long fault, clients slow down this long after the latest event.
FULL_RATE_SECONDS = 2.5
SLOWDOWN_FACTOR = 12
# In a fault, new clients keep arriving while others wait.
MAX_CLIENT_COUNT_IN_FAULT = 24


def list_sources(group: TableGroup, server: str) -> list[tuple[str, str]]:
    """Returns each table of `group` with each expression that reads it on `server`."""
    sources = [(table, table) for table in group.list_tables()]
    # On a writer, as on a local disk, an EXCHANGE changes these columns during a query.
    if group.definition.is_merge_tree and server == READER:
        condition = f"_database || '.' || _table = '{group.twin}'"
        sources.append((group.twin, f"{group.twin} WHERE {condition}"))
    for kind in group.definition.views:
        arguments = "(min_id = 0)" if kind == "parameterized" else ""
        sources.append((group.main, group.definition.get_name(kind) + arguments))
    if group.definition.materialized_view == "inner":
        # As a pattern for all tables would, it matches any hidden table that ClickHouse lacks.
        copy = group.definition.get_name("copy")
        database, table = copy.split(".")
        sources.append((copy, f"merge('{database}', '^{table}$|^[.][^it]')"))
    return sources[:1] if group.is_refused else sources


def list_servers(group: TableGroup) -> list[str]:
    """Returns the servers that must show the tables of `group`."""
    return [group.writer] if group.definition.is_local else list(group.deployment.servers)


def fetch_answer(group: TableGroup, server: str, table: str, source: str) -> Answer:
    def is_writer() -> bool:
        is_ready = not group.is_being_promoted or table in group.ready_tables
        return is_ready and group.writer == server

    history = group.deployment.history
    start_time, was_writer = history.get_time(), is_writer()
    state = group.fetch_state(server, table, source)
    # A view has its own columns. Only its absence says something about the table's definition.
    has_definition = source == table or not state.pop(Key(table), None)
    return Answer(
        *(start_time, history.get_time(), server, table, source, state),
        is_from_writer=was_writer and is_writer(),
        has_row_policy=group.definition.has_row_policy and server == READER,
        has_definition=has_definition,
    )


def ignore_pending_changes(answer: Answer, group: TableGroup) -> None:
    """Removes the batches of unfinished and of repeated operations from `answer`."""
    keys = {
        # The query may hold a table that has been exchanged since.
        key._replace(table=answer.table)
        for operation in group.deployment.history.operations
        if operation.overlaps(answer) or operation.is_repeated
        for key in operation.changes
        if key.table in group.list_tables() and not key.is_definition
    }
    answer.ignored_keys = frozenset(keys)
    answer.state = {key: value for key, value in answer.state.items() if key not in keys}


class Clients:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._history = deployment.history
        self._is_stopped = threading.Event()

    def start_clients(self, group: TableGroup, workload: Workload, seed: str) -> None:
        start_thread = self._deployment.start_thread
        start_thread(self._dispatch_operations, group, workload, random.Random(seed))
        for server in list_servers(group):
            sources = [*list_sources(group, server), (group.main, group.main)]
            generator = random.Random(f"{seed}/{server}")
            start_thread(
                self._send_queries, group, server, sources, generator, MEAN_QUERY_INTERVAL_SECONDS
            )

    def start_pattern_clients(self, group: TableGroup, server: str) -> None:
        """Sends queries of table patterns without a pause, since an exchange takes milliseconds."""
        sources = [entry for entry in list_sources(group, server) if "merge" in entry[1]]
        if sources:
            self._deployment.start_thread(
                self._send_queries, group, server, sources, random.Random(0), 0
            )

    def stop_clients(self) -> None:
        self._is_stopped.set()

    def _wait_for_next_request(self, generator: random.Random, mean_seconds: float) -> bool:
        """Returns False once the clients have been stopped."""
        if self._history.get_time() - self._history.events[-1][0] > FULL_RATE_SECONDS:
            mean_seconds *= SLOWDOWN_FACTOR
        return not self._is_stopped.wait(generator.uniform(0, 2 * mean_seconds))

    def _dispatch_operations(
        self, group: TableGroup, workload: Workload, generator: random.Random
    ) -> None:
        def run_operation(kind: OperationKind, context: Context, claim: Claim) -> None:
            kind.function(context)
            group.claims.release_claim(claim)

        while self._wait_for_next_request(generator, MEAN_OPERATION_INTERVAL_SECONDS):
            kind = OPERATIONS[choose_option(generator, workload.operation_weights)]
            partition_count = {
                Scope.BATCHES: generator.choice([1, 1, 2, 3]),
                Scope.PARTITION: 1,
                Scope.TABLE: len(PARTITIONS),
            }[kind.scope]
            partitions = tuple(generator.sample(PARTITIONS, partition_count))
            tables = (
                (group.main, group.twin) if generator.random() < 0.65 else (group.twin, group.main)
            )
            context = Context(group, random.Random(generator.random()), *tables, partitions)
            claim = Claim(partitions, is_exclusive=kind.scope is not Scope.BATCHES)
            is_disrupted = self._history.find_disruptions(group.writer, self._history.get_time())
            client_count = MAX_CLIENT_COUNT_IN_FAULT if is_disrupted else workload.client_count
            if group.claims.acquire_claim(claim, CLAIM_TIMEOUT_SECONDS, client_count):
                self._deployment.start_thread(run_operation, kind, context, claim)

    def _send_queries(
        self,
        group: TableGroup,
        server: str,
        sources: list[tuple[str, str]],
        generator: random.Random,
        mean_interval_seconds: float,
    ) -> None:
        while self._wait_for_next_request(generator, mean_interval_seconds):
            try:
                answer = fetch_answer(group, server, *generator.choice(sources))
            except ClickHouseError:
                continue
            if group.definition.is_in_memory and server != READER:
                ignore_pending_changes(answer, group)
            self._history.answers.append(answer)
