"""Sends single HTTP requests, classifies their failures, and schedules retries."""

import os
import random
import socket
import ssl
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial

import urllib3
from urllib3 import BaseHTTPResponse, exceptions
from urllib3.connection import HTTPConnection

from blobpool.errors import BlobpoolError, OutcomeUnknownError, TransientError, parse_error

_MAX_IDLE_CONNECTIONS = 64
_FIRST_BACKOFF_SECONDS = 0.05
# A member is live again within about a second after storage recovers.
_MAX_BACKOFF_SECONDS = 1.0


class Backoff:
    """Jittered exponential backoff, until `timeout` seconds after the first failure."""

    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        self._deadline: float | None = None
        self._delay = _FIRST_BACKOFF_SECONDS

    def wait_for_retry(self) -> bool:
        """Returns False at once if the timeout has expired."""
        if self._deadline is None:
            self._deadline = time.monotonic() + self._timeout
        remaining_time = self._deadline - time.monotonic()
        if remaining_time <= 0:
            return False
        time.sleep(min(remaining_time, random.uniform(self._delay / 2, self._delay)))
        self._delay = min(2 * self._delay, _MAX_BACKOFF_SECONDS)
        return True


class Transport:
    """A thread-safe pool of connections to one member."""

    def __init__(self, url: str, token: str | None, ca_file: str | None, timeout: float) -> None:
        self._url = url
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._timeout = timeout
        # By process id: after a fork, both processes would read replies from the same sockets.
        self._pools: dict[int, urllib3.HTTPConnectionPool] = {}
        self._create_pool = partial(
            urllib3.connection_from_url,
            url,
            maxsize=_MAX_IDLE_CONNECTIONS,
            retries=False,
            socket_options=[
                *HTTPConnection.default_socket_options,
                (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
            ],
            **({"ca_certs": ca_file} if ca_file else {}),
        )
        self._get_pool()

    def close(self) -> None:
        self._get_pool().close()

    def _get_pool(self) -> urllib3.HTTPConnectionPool:
        process_id = os.getpid()
        return self._pools.get(process_id) or self._pools.setdefault(
            process_id, self._create_pool()
        )

    def send_request(
        self,
        method: str,
        target: str,
        headers: Mapping[str, str],
        body: bytes | Iterable[bytes] | None = None,
        *,
        is_streamed: bool = False,
        has_read_timeout: bool = True,
    ) -> BaseHTTPResponse:
        """Returns a 2xx response, or raises a BlobpoolError."""
        with self.translate_errors():
            response: BaseHTTPResponse = self._get_pool().urlopen(
                method,
                target,
                body=body,
                headers={**self._headers, **headers},
                redirect=False,
                timeout=urllib3.Timeout(
                    connect=self._timeout, read=self._timeout if has_read_timeout else None
                ),
                preload_content=not is_streamed,
            )
            if response.status >= 300:
                raise parse_error(response.status, response.data)
            return response

    @contextmanager
    def translate_errors(self) -> Iterator[None]:
        try:
            yield
        except exceptions.ConnectTimeoutError as error:  # Includes refused connections.
            raise TransientError("unreachable", f"{self._url}: {error}") from error
        except (exceptions.ProtocolError, exceptions.TimeoutError) as error:
            raise OutcomeUnknownError("connection_lost", f"{self._url}: {error}") from error
        except exceptions.SSLError as error:
            if isinstance(error.args[0], ssl.SSLCertVerificationError):
                raise BlobpoolError("untrusted_certificate", f"{self._url}: {error}") from error
            raise OutcomeUnknownError("connection_lost", f"{self._url}: {error}") from error
