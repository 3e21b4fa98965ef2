"""A minimal client of ClickHouse's native TCP protocol, without compression."""

import socket
import struct
from collections.abc import Iterator, Mapping, Sequence
from enum import IntEnum
from typing import Any, NamedTuple

from harness.clickhouse import ClickHouse, ClickHouseError

# The first revision that sends settings as strings.
_REVISION = 54429
# The `struct` format of each supported column type, other than String.
_NUMBER_FORMATS = {"UInt8": "B", "UInt32": "I", "DateTime": "I", "UInt64": "Q", "Int64": "q"}
# The fields is_overflows = 0 and bucket_number = -1, and the end of the fields.
_BLOCK_INFO = struct.pack("<BBBiB", 1, 0, 2, -1, 0)
_CLIENT_VERSION = ("blobpool-tests", 20, 1, _REVISION)
_COMPLETE_STAGE = 2


class _ClientPacket(IntEnum):
    HELLO = 0
    QUERY = 1
    DATA = 2


class _ServerPacket(IntEnum):
    HELLO = 0
    DATA = 1
    EXCEPTION = 2
    PROGRESS = 3
    END_OF_STREAM = 5
    PROFILE_INFO = 6
    TABLE_COLUMNS = 11


class Block(NamedTuple):
    column_types: list[tuple[str, str]]  # The name and the type of each column.
    rows: Sequence[Sequence[Any]]


def _encode_values(*values: int | str) -> bytes:
    """Encodes each integer as a varint, and each string with its length."""
    output = bytearray()
    for value in values:
        if isinstance(value, str):
            output += _encode_values(len(value.encode())) + value.encode()
            continue
        remainder = value
        while remainder > 127:
            output.append(remainder & 127 | 128)
            remainder >>= 7
        output.append(remainder)
    return bytes(output)


def _encode_block(block: Block) -> bytes:
    output = _encode_values(_ClientPacket.DATA, "") + _BLOCK_INFO
    output += _encode_values(len(block.column_types), len(block.rows))
    for index, (name, type_name) in enumerate(block.column_types):
        values = [row[index] for row in block.rows]
        output += _encode_values(name, type_name)
        if type_name == "String":
            output += _encode_values(*values)
        else:
            output += struct.pack(f"<{len(values)}{_NUMBER_FORMATS[type_name]}", *values)
    return output


_END_OF_DATA = _encode_block(Block([], []))


class NativeClient:
    """One connection as `default`, and a context manager. Not thread-safe.

    An Exception packet raises ClickHouseError, and a lost connection OSError.
    """

    def __init__(
        self,
        server: ClickHouse | int,
        settings: Mapping[str, object] | None = None,
        timeout: float = 300,
    ) -> None:
        """`server` can also be a loopback port. `settings` apply to each statement."""
        port = server if isinstance(server, int) else server.tcp_port.number
        self.settings = dict(settings or {})
        self._socket = socket.create_connection(("127.0.0.1", port), timeout)
        self._stream = self._socket.makefile("rb")
        try:
            self._exchange_hello()
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> "NativeClient":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._stream.close()
        self._socket.close()

    def run_query(self, statement: str) -> list[list[Any]]:
        """Returns the rows."""
        return [list(row) for block in self.send_query(statement) for row in block.rows]

    def insert_rows(self, table: str, rows: Sequence[Sequence[Any]]) -> None:
        """Sends `rows` as one block."""
        blocks = self.send_query(f"INSERT INTO {table} VALUES")
        self._socket.sendall(_encode_block(Block(next(blocks).column_types, rows)) + _END_OF_DATA)
        list(blocks)

    def send_query(self, statement: str, query_id: str = "") -> Iterator[Block]:
        """Returns an iterator that receives the reply's blocks. Its end means success."""
        # An initial query over TCP, without a user, a host name, a quota key or a patch version.
        client_info = (1, "", "", "0.0.0.0:0", 1, "", "", *_CLIENT_VERSION, "", 0)
        packet = _encode_values(_ClientPacket.QUERY, query_id, *client_info)
        for name, value in self.settings.items():
            packet += _encode_values(name, 0, str(value))
        packet += _encode_values("", _COMPLETE_STAGE, 0, statement)
        self._socket.sendall(packet + _END_OF_DATA)
        return self._read_blocks()

    def _exchange_hello(self) -> None:
        hello = _encode_values(_ClientPacket.HELLO, *_CLIENT_VERSION, "", "default", "")
        self._socket.sendall(hello)
        assert self._read_packet_type() == _ServerPacket.HELLO
        # The name, two version numbers, the revision, the time zone, the host and the patch.
        self._skip_fields("snnnssn")

    def _read_blocks(self) -> Iterator[Block]:
        ignored_fields = {
            _ServerPacket.PROGRESS: "nnnnn",
            _ServerPacket.PROFILE_INFO: "nnnnnn",
            _ServerPacket.TABLE_COLUMNS: "ss",
        }
        while (packet_type := self._read_packet_type()) != _ServerPacket.END_OF_STREAM:
            if packet_type == _ServerPacket.DATA:
                yield self._read_block()
            else:
                self._skip_fields(ignored_fields[packet_type])

    def _read_block(self) -> Block:
        self._read_string()
        self._read_bytes(len(_BLOCK_INFO))
        column_count, row_count = self._read_number(), self._read_number()
        column_types = []
        columns: list[Sequence[Any]] = []
        for _ in range(column_count):
            name, type_name = self._read_string(), self._read_string()
            column_types.append((name, type_name))
            if type_name == "String":
                columns.append([self._read_string() for _ in range(row_count)])
            else:
                layout = struct.Struct(f"<{row_count}{_NUMBER_FORMATS[type_name]}")
                columns.append(layout.unpack(self._read_bytes(layout.size)))
        return Block(column_types, list(zip(*columns, strict=True)))

    def _read_packet_type(self) -> _ServerPacket:
        packet_type = _ServerPacket(self._read_number())
        if packet_type != _ServerPacket.EXCEPTION:
            return packet_type
        [code] = struct.unpack("<i", self._read_bytes(4))
        self._read_string()
        message = self._read_string()
        self._skip_fields("sn")  # The stack trace, and the flag of a nested exception.
        raise ClickHouseError(f"Code: {code}. {message}")

    def _skip_fields(self, kinds: str) -> None:
        """`kinds` has `s` for each string and `n` for each varint."""
        for kind in kinds:
            number = self._read_number()
            if kind == "s":
                self._read_bytes(number)

    def _read_string(self) -> str:
        return self._read_bytes(self._read_number()).decode(errors="replace")

    def _read_number(self) -> int:
        number = shift = 0
        while (byte := self._read_bytes(1)[0]) > 127:
            number |= (byte & 127) << shift
            shift += 7
        return number | byte << shift

    def _read_bytes(self, size: int) -> bytes:
        if len(data := self._stream.read(size)) != size:
            raise ConnectionError(f"the server closed the connection before {size} bytes")
        return data
