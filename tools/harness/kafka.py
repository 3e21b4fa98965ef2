"""librdkafka's mock cluster: a broker in this process, with consumer groups and their offsets."""

import ctypes
from collections.abc import Iterable
from ctypes import c_char_p, c_int, c_size_t, c_void_p
from typing import Any

from harness.process import ROOT_DIRECTORY

KAFKA_LIBRARY = ROOT_DIRECTORY / ".test-tools/envs/kafka/lib/librdkafka.so.1"

_PRODUCER_TYPE = 0
_COPY_PAYLOAD_FLAG = 2
_FLUSH_TIMEOUT_MS = 60_000
# The result type and the argument types of each function, without the prefix `rd_kafka_`.
_SIGNATURES: dict[str, list[Any]] = {
    "conf_new": [c_void_p],
    "conf_set": [c_int, c_void_p, c_char_p, c_char_p, c_char_p, c_size_t],
    "new": [c_void_p, c_int, c_void_p, c_char_p, c_size_t],
    "handle_mock_cluster": [c_void_p, c_void_p],
    "mock_cluster_bootstraps": [c_char_p, c_void_p],
    "mock_topic_create": [c_int, c_void_p, c_char_p, c_int, c_int],
    "topic_new": [c_void_p, c_void_p, c_char_p, c_void_p],
    "produce": [c_int, c_void_p, c_int, c_int, c_char_p, c_size_t, c_void_p, c_size_t, c_void_p],
    "flush": [c_int, c_void_p, c_int],
    "topic_destroy": [None, c_void_p],
    "destroy": [None, c_void_p],
}


class MockBroker:
    """A context manager. The broker listens on `address`, a loopback port, and has one topic."""

    def __init__(self, topic: str, partition_count: int) -> None:
        self._library = ctypes.CDLL(str(KAFKA_LIBRARY))
        self._partition_count = partition_count
        configuration = self._call_function("conf_new")
        for name, value in [(b"test.mock.num.brokers", b"1"), (b"log_level", b"3")]:
            assert self._call_function("conf_set", configuration, name, value, None, 0) == 0
        self._producer = self._call_function("new", _PRODUCER_TYPE, configuration, None, 0)
        cluster = self._call_function("handle_mock_cluster", self._producer)
        self.address: str = self._call_function("mock_cluster_bootstraps", cluster).decode()
        name = topic.encode()
        assert self._call_function("mock_topic_create", cluster, name, partition_count, 1) == 0
        self._topic = self._call_function("topic_new", self._producer, name, None)

    def __enter__(self) -> "MockBroker":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._call_function("topic_destroy", self._topic)
        self._call_function("destroy", self._producer)

    def produce_messages(self, messages: Iterable[str]) -> None:
        """Sends `messages` to the partitions in turn, and waits until the broker has them."""
        for index, message in enumerate(messages):
            payload = message.encode()
            arguments = (index % self._partition_count, _COPY_PAYLOAD_FLAG, payload, len(payload))
            assert self._call_function("produce", self._topic, *arguments, None, 0, None) == 0
        assert self._call_function("flush", self._producer, _FLUSH_TIMEOUT_MS) == 0

    def _call_function(self, name: str, *arguments: object) -> Any:
        function = self._library[f"rd_kafka_{name}"]
        function.restype, *function.argtypes = _SIGNATURES[name]
        return function(*arguments)
