"""Exceptions, classified by the caller's next action."""

import json


class BlobpoolError(Exception):
    """`code` is the member's error code, such as "conflict"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class TransientError(BlobpoolError):
    """Repeating the call can succeed. It had no effect, unless this is an OutcomeUnknownError."""


class OutcomeUnknownError(TransientError):
    """The write may have been committed. Repeat it with `idempotency_key` to find out."""

    idempotency_key: str | None = None


class InvalidArgumentError(BlobpoolError):
    """A name, path, range or size is invalid."""


class UnauthorizedError(BlobpoolError):
    """The token is missing, wrong or read-only."""


class NotFoundError(BlobpoolError):
    """The part or file does not exist. An outage never raises this."""


class ConflictError(BlobpoolError):
    """The part has other content than the call requires."""


class CorruptError(BlobpoolError):
    """Stored bytes do not match their checksum."""


_ERROR_TYPES: dict[str, type[BlobpoolError]] = {
    "outcome_unknown": OutcomeUnknownError,
    "invalid_argument": InvalidArgumentError,
    "invalid_range": InvalidArgumentError,
    "too_large": InvalidArgumentError,
    "unauthorized": UnauthorizedError,
    "not_found": NotFoundError,
    "conflict": ConflictError,
    "corrupt": CorruptError,
}

# A reply to HEAD has no body, so its status determines the code.
_CODES_BY_STATUS = {
    400: "invalid_argument",
    401: "unauthorized",
    404: "not_found",
    409: "conflict",
    416: "invalid_range",
}


def check_not_empty(**arguments: str | None) -> None:
    """Keeps an empty string from selecting the default that None selects."""
    for name, value in arguments.items():
        if value == "":
            raise InvalidArgumentError("invalid_argument", f'the argument "{name}" is empty')


def parse_error(status: int, body: bytes) -> BlobpoolError:
    """Converts an error reply of a member, or of a proxy in front of it, to an exception."""
    try:
        error = json.loads(body)["error"]
        code, message, is_transient = error["code"], error["message"], error["transient"]
    except (ValueError, KeyError, TypeError):
        message = f"HTTP status {status}: {body[:200]!r}"
        # A proxy's 502, 503 or 504 does not say whether the member received the request.
        is_transient = status in (502, 503, 504)
        code = "outcome_unknown" if is_transient else _CODES_BY_STATUS.get(status, "internal")
    default_type = TransientError if is_transient else BlobpoolError
    return _ERROR_TYPES.get(code, default_type)(code, message)
