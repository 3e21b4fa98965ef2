"""Client for a blobpool member. The fsspec file system is in `blobpool.filesystem`."""

from blobpool.client import Client
from blobpool.errors import (
    BlobpoolError,
    ConflictError,
    CorruptError,
    InvalidArgumentError,
    NotFoundError,
    OutcomeUnknownError,
    TransientError,
    UnauthorizedError,
)
from blobpool.models import (
    ClickHouseStatus,
    CollectionResult,
    Drop,
    FileInfo,
    FileVersion,
    InsertResult,
    MemberStatus,
    Operation,
    PartDetails,
    PartInfo,
    Promotion,
    Relink,
    Rename,
    TableAccess,
    TableInfo,
)
from blobpool.tar_stream import PartFiles

__all__ = [
    "BlobpoolError",
    "ClickHouseStatus",
    "Client",
    "CollectionResult",
    "ConflictError",
    "CorruptError",
    "Drop",
    "FileInfo",
    "FileVersion",
    "InsertResult",
    "InvalidArgumentError",
    "MemberStatus",
    "NotFoundError",
    "Operation",
    "OutcomeUnknownError",
    "PartDetails",
    "PartFiles",
    "PartInfo",
    "Promotion",
    "Relink",
    "Rename",
    "TableAccess",
    "TableInfo",
    "TransientError",
    "UnauthorizedError",
]
