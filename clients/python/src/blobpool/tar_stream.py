"""Streams the files of a part as a tar archive, without a temporary copy."""

import os
import re
import tarfile
from collections.abc import Iterator, Mapping
from pathlib import Path

from blobpool.errors import InvalidArgumentError, check_not_empty

PartFiles = Mapping[str, bytes | Path] | Path | str
"""Each file's content or local path by its path in the part, or a local directory."""

_READ_SIZE = 1 << 20
_END_OF_ARCHIVE = bytes(2 * tarfile.BLOCKSIZE)


class TarStream:
    """Each iteration yields the whole archive, so a request can send it again."""

    def __init__(self, files: PartFiles) -> None:
        check_not_empty(files=files if isinstance(files, str) else None)
        try:
            contents = files if isinstance(files, Mapping) else _list_directory(Path(files))
            self._entries = [_TarEntry(path, content) for path, content in contents.items()]
        except OSError as error:
            raise InvalidArgumentError("invalid_argument", f"cannot read files: {error}") from error
        self.size = sum(entry.archive_size for entry in self._entries) + len(_END_OF_ARCHIVE)

    def __iter__(self) -> Iterator[bytes]:
        # Headers and small files are joined, to save a system call for each.
        pending = bytearray()
        for entry in self._entries:
            for piece in entry:
                if len(pending) + len(piece) < _READ_SIZE:
                    pending += piece
                    continue
                yield bytes(pending)
                pending.clear()
                yield piece
        yield bytes(pending) + _END_OF_ARCHIVE


class _TarEntry:
    def __init__(self, path: str, content: bytes | Path) -> None:
        # A tar's name ends at NUL, and one with a final slash is a directory.
        if re.search(r"[\0\ud800-\udfff]|/\Z", path):
            message = f"path={path!r} is not UTF-8, contains NUL or ends with a slash"
            raise InvalidArgumentError("invalid_argument", message)
        if not isinstance(content, bytes | Path):
            # The length of another buffer can count items of several bytes.
            content = memoryview(content).tobytes()
        info = tarfile.TarInfo(path)
        info.size = content.stat().st_size if isinstance(content, Path) else len(content)
        self._content = content
        self._size = info.size
        self._header = info.tobuf(tarfile.PAX_FORMAT)
        self._padding = bytes(-info.size % tarfile.BLOCKSIZE)
        self.archive_size = len(self._header) + self._size + len(self._padding)

    def __iter__(self) -> Iterator[bytes]:
        yield self._header
        if isinstance(self._content, Path):
            yield from _read_file(self._content, self._size)
        else:
            yield self._content
        yield self._padding


def _list_directory(directory: Path) -> dict[str, Path]:
    """Raises OSError if any directory is unreadable, so that no part lacks files."""

    def raise_error(error: OSError) -> None:
        raise error

    paths = [
        Path(parent, name)
        for parent, _, names in os.walk(directory, onerror=raise_error, followlinks=True)
        for name in names
    ]
    return {path.relative_to(directory).as_posix(): path for path in sorted(paths)}


def _read_file(path: Path, expected_size: int) -> Iterator[bytes]:
    remaining_size = expected_size
    try:
        with path.open("rb") as file:
            while piece := file.read(min(remaining_size, _READ_SIZE)):
                remaining_size -= len(piece)
                yield piece
            has_changed = remaining_size > 0 or bool(file.read(1))
    except OSError as error:
        # urllib3 would report an OSError as a broken connection, which is retried.
        raise InvalidArgumentError("invalid_argument", f"cannot read {path}: {error}") from error
    if has_changed:
        message = f"{path} changed size during the upload: expected_size={expected_size}"
        raise InvalidArgumentError("invalid_argument", message)
