"""Unique part contents that cost no CPU time to generate, and a client that keeps up with them."""

import hashlib
import http.client
import random
import tarfile
import threading
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from urllib.parse import urlsplit

MIB = 1 << 20
_PIECE_SIZE = MIB
_RANDOM_BYTES = memoryview(random.Random(0).randbytes(2 * _PIECE_SIZE))


@dataclass(frozen=True)
class SyntheticFile:
    """Every MiB begins with a hash of `seed` and its offset, so no two chunks are equal."""

    seed: str
    size: int

    def generate_pieces(self, offset: int = 0, end: int | None = None) -> Iterator[memoryview]:
        end = self.size if end is None else end
        for position in range(offset - offset % _PIECE_SIZE, end, _PIECE_SIZE):
            stamp = hashlib.sha256(f"{self.seed}/{position}".encode()).digest()
            filler = _RANDOM_BYTES[int.from_bytes(stamp[:2]) :][: _PIECE_SIZE - len(stamp)]
            for start, piece in ((position, memoryview(stamp)), (position + len(stamp), filler)):
                if start < end and start + len(piece) > offset:
                    yield piece[max(offset - start, 0) : end - start]


Part = Mapping[str, SyntheticFile]


class StreamingClient(threading.local):
    """Keeps one connection per thread, and never retries."""

    def __init__(self, url: str) -> None:
        self._connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=300)
        self._buffer = memoryview(bytearray(_PIECE_SIZE))

    def insert_part(self, name: str, part: Part) -> None:
        pieces = list(_join_small_pieces(_generate_archive(part)))
        headers = {"Content-Length": str(sum(map(len, pieces)))}
        self._send_request("PUT", name, headers, pieces).read()

    def verify_range(
        self, name: str, path: str, file: SyntheticFile, offset: int, size: int
    ) -> None:
        headers = {"Range": f"bytes={offset}-{offset + size - 1}"}
        response = self._send_request("GET", f"{name}/files/{path}", headers)
        for expected in file.generate_pieces(offset, offset + size):
            actual = self._buffer[: len(expected)]
            # bytes compare with memcmp; memoryviews compare element by element.
            if response.readinto(actual) != len(expected) or bytes(actual) != bytes(expected):
                raise AssertionError(f"wrong bytes in {name}/{path}: offset={offset} size={size}")

    def verify_part(self, name: str, part: Part) -> None:
        for path, file in part.items():
            self.verify_range(name, path, file, 0, file.size)

    def _send_request(
        self,
        method: str,
        target: str,
        headers: dict[str, str],
        body: list[bytes | memoryview] | None = None,
    ) -> http.client.HTTPResponse:
        self._connection.request(method, f"/v1/tables/bench/parts/{target}", body, headers)
        response = self._connection.getresponse()
        if response.status >= http.client.MULTIPLE_CHOICES:
            raise RuntimeError(f"{method} {target}: {response.status} {response.read()!r}")
        return response


def _generate_archive(part: Part) -> Iterator[bytes | memoryview]:
    for path, file in part.items():
        header = tarfile.TarInfo(path)
        header.size = file.size
        yield header.tobuf(tarfile.GNU_FORMAT)
        yield from file.generate_pieces()
        yield bytes(-file.size % tarfile.BLOCKSIZE)
    yield bytes(2 * tarfile.BLOCKSIZE)


def _join_small_pieces(pieces: Iterator[bytes | memoryview]) -> Iterator[bytes | memoryview]:
    pending = bytearray()
    for piece in pieces:
        if len(piece) < _PIECE_SIZE // 16:
            pending += piece
        else:
            yield from (bytes(pending), piece)
            pending.clear()
    yield bytes(pending)
