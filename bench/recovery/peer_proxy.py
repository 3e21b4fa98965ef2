"""A proxy in front of a member's peer endpoint that fails a share of the requests for proofs."""

import asyncio
import contextlib
import multiprocessing
import random
from collections.abc import Callable, Iterator
from multiprocessing.synchronize import Event

from harness import Member, ReservedPort

BUFFER_SIZE = 1 << 20


async def _relay_bytes(
    source: asyncio.StreamReader, target: asyncio.StreamWriter, should_fail: Callable[[], bool]
) -> None:
    with contextlib.closing(target), contextlib.suppress(OSError):
        while data := await source.read(BUFFER_SIZE):
            if data.startswith(b"POST /_peer") and should_fail():
                return
            target.write(data)
            await target.drain()


def _run_proxy(port: int, member_port: int, failure_probability: float, has_failed: Event) -> None:
    def should_fail() -> bool:
        if random.random() >= failure_probability:
            return False
        has_failed.set()
        return True

    async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            member_reader, member_writer = await asyncio.open_connection(
                "127.0.0.1", member_port, limit=BUFFER_SIZE
            )
            await asyncio.gather(
                _relay_bytes(reader, member_writer, should_fail),
                _relay_bytes(member_reader, writer, lambda: False),
            )

    async def serve_forever() -> None:
        await (await asyncio.start_server(serve_connection, "127.0.0.1", port)).serve_forever()

    asyncio.run(serve_forever())


@contextlib.contextmanager
def advertise_through_proxy(member: Member, failure_probability: float) -> Iterator[None]:
    """Call it before `member` starts. It fails unless a request was failed."""
    context = multiprocessing.get_context("spawn")
    has_failed = context.Event()
    with contextlib.closing(ReservedPort()) as port:
        arguments = (port.number, member.port.number, failure_probability, has_failed)
        process = context.Process(target=_run_proxy, args=arguments)
        process.start()
        member.command = [*member.command, "--advertise", port.address]
        try:
            yield
        finally:
            process.kill()
            process.join()
    if not has_failed.is_set():
        raise AssertionError(f"the proxy of {member} failed no request")
