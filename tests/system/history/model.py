"""The reference model: the state of a table, and the answer that each query gets in a state."""

import functools
import hashlib
import random
from collections.abc import Mapping
from dataclasses import dataclass
from enum import StrEnum

# The path of the only file of a part that was written through the S3 gateway.
OBJECT_PATH = ""


@dataclass(frozen=True)
class Content:
    """The bytes of a file, by the seed that generates them."""

    seed: int
    size: int

    def generate_bytes(self) -> bytes:
        return _generate_bytes(self.seed, self.size)


@functools.lru_cache(maxsize=32)
def _generate_bytes(seed: int, size: int) -> bytes:
    return random.Random(seed).randbytes(size)


Part = Mapping[str, Content]
TableState = Mapping[str, Part]


@dataclass(frozen=True)
class Table:
    """A table that the member `origin` writes, until a promotion moves it."""

    origin: str
    name: str


class QueryKind(StrEnum):
    SUMMARY = "summary"  # The table's entry in GET /v1/tables.
    PARTS = "parts"
    FILES = "files"
    BYTES = "bytes"
    OBJECTS = "objects"  # ListObjectsV2 on the gateway.


@dataclass(frozen=True)
class Query:
    kind: QueryKind
    part: str = ""
    path: str = ""
    offset: int = 0
    length: int | None = None


# Sizes by name, a digest of bytes, or None for not_found.
Answer = Mapping[str, int] | str | None


def compute_digest(data: bytes | memoryview) -> str:
    return hashlib.sha256(data).hexdigest()[:32]


def make_object_key(part: str, path: str) -> str:
    return part if path == OBJECT_PATH else f"{part}/{path}"


@functools.cache
def _compute_range_digest(content: Content, offset: int, length: int | None) -> str:
    return compute_digest(memoryview(content.generate_bytes())[offset:][:length])


def compute_answer(state: TableState, query: Query) -> Answer:
    """Returns the only right answer to `query` in `state`."""
    part = state.get(query.part)
    match query.kind:
        case QueryKind.SUMMARY:
            byte_count = sum(file.size for files in state.values() for file in files.values())
            return {"part_count": len(state), "bytes": byte_count}
        case QueryKind.PARTS:
            return {
                name: sum(file.size for file in files.values()) for name, files in state.items()
            }
        case QueryKind.OBJECTS:
            return {
                make_object_key(name, path): file.size
                for name, files in state.items()
                for path, file in files.items()
            }
        case QueryKind.FILES:
            return None if part is None else {path: file.size for path, file in part.items()}
        case QueryKind.BYTES:
            if part is None or query.path not in part:
                return None
            return _compute_range_digest(part[query.path], query.offset, query.length)
