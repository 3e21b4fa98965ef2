"""Promotions and changes of follow rules, injected like faults."""

import json
import random
import time
from typing import Any

from harness import map_in_parallel
from history.client import RETRY_DELAY_SECONDS, RecordingClient
from history.endpoint import Endpoint
from history.fleet import Effect, LocalFleet
from history.model import Query, QueryKind
from history.records import Promotion
from history.topology import generate_follow_rules, is_writer

# Covers two long store faults and the recovery from them.
RETRY_TIMEOUT_SECONDS = 120
# The tables that are listed on the new writer as soon as a promotion returns.
LISTED_TABLE_COUNT = 32


class RoleChanger:
    """A promotion moves the workload's tables of one origin, and stays in effect."""

    def __init__(
        self, fleet: LocalFleet, client: RecordingClient, generator: random.Random
    ) -> None:
        self._fleet = fleet
        self._client = client
        self._generator = generator
        self._writers = list(filter(is_writer, client.history.get_members()))

    def promote_from_live_writer(self, target: Endpoint) -> Effect:
        """The old writer then restarts with the flags of its first start."""
        promotion = self._promote_other_writer(target.member)
        self._fleet.restart_processes(target.member)
        return Effect([target.member], is_unreachable=True, has_fired=promotion.has_returned)

    def promote_from_dead_writer(self, target: Endpoint) -> Effect:
        """The new writer then restarts with its old flags, and the old writer returns."""
        endpoints = self._client.list_endpoints(target.member)
        for endpoint in endpoints:
            self._fleet.kill_process(endpoint)
        promotion = self._promote_other_writer(target.member)
        self._fleet.restart_processes(promotion.new_writer)
        for endpoint in endpoints:
            self._fleet.start_process(endpoint)
        members = [target.member, promotion.new_writer]
        return Effect(members, is_unreachable=True, has_fired=promotion.has_returned)

    def change_follow_rules(self, writer: Endpoint) -> Effect:
        """A writer and a reader get other rules, and then restart with their old flags."""
        readers = sorted(set(self._client.history.replicas[writer.member]) - set(self._writers))
        members, has_fired = [writer.member, self._generator.choice(readers)], True
        for member in members:
            rules = generate_follow_rules(member, self._writers, self._generator)
            has_fired &= self._retry_request(member, "PUT", "/v1/follows", {"follows": rules})
            self._client.history.changed_follow_rules[member] = sorted(rules)
            self._fleet.restart_processes(member)
        return Effect(members, is_unreachable=True, has_fired=has_fired)

    def _promote_other_writer(self, old_writer: str) -> Promotion:
        client = self._client
        origins = [origin for origin in self._writers if client.table_writers[origin] == old_writer]
        origin = self._generator.choice(origins)
        new_writer = self._generator.choice([name for name in self._writers if name != old_writer])
        promotion = Promotion(origin, f"{origin}-table-*", old_writer, new_writer, time.monotonic())
        client.history.promotions.append(promotion)
        document = {"from": old_writer, "table": promotion.table_glob}
        if self._retry_request(new_writer, "POST", "/v1/promotions", document):
            promotion.ended_at = time.monotonic()
            client.table_writers[origin] = new_writer
            endpoint = client.choose_endpoint(new_writer)
            map_in_parallel(
                lambda log: client.read(endpoint, log, Query(QueryKind.PARTS)),
                [log for log in client.logs if promotion.covers(log.table)][-LISTED_TABLE_COUNT:],
            )
        return promotion

    def _retry_request(self, member: str, method: str, path: str, document: Any) -> bool:
        """Returns False if no attempt has succeeded within RETRY_TIMEOUT_SECONDS."""
        deadline, body = time.monotonic() + RETRY_TIMEOUT_SECONDS, json.dumps(document).encode()
        while time.monotonic() < deadline:
            endpoint = self._client.choose_endpoint(member)
            if self._client.send_maintenance_request(endpoint, method, path, body) is not None:
                return True
            time.sleep(RETRY_DELAY_SECONDS)
        return False
