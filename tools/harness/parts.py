"""Reproducible part contents."""

import random


def make_part_files(seed: str, *, size: int = 40_000, column_count: int = 1) -> dict[str, bytes]:
    """Returns files shaped like a MergeTree part: about `size` bytes of columns, and metadata.

    Equal arguments give equal files. Different seeds share no column bytes.
    """
    generator = random.Random(seed)
    files = {"checksums.txt": generator.randbytes(264), "count.txt": str(size).encode()}
    for index in range(column_count):
        files[f"c{index}.bin"] = generator.randbytes(size // column_count)
        files[f"c{index}.cmrk2"] = generator.randbytes(114)
    return files
