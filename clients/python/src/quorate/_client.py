"""The blocking client. It runs an AsyncClient on a thread of its own, so that the retry rules exist once."""

import asyncio
import contextlib
import functools
import os
import threading
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterator
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from ._async_client import AsyncClient
from ._config import Config

_Parameters = ParamSpec("_Parameters")
_Value = TypeVar("_Value")


def _wrap_coroutine(
    method: Callable[Concatenate[AsyncClient, _Parameters], Coroutine[Any, Any, _Value]],
) -> Callable[Concatenate["Client", _Parameters], _Value]:
    @functools.wraps(method)
    def run_method(self: "Client", /, *arguments: _Parameters.args, **options: _Parameters.kwargs) -> _Value:
        return self._run_coroutine(lambda: method(self._client, *arguments, **options))

    return run_method


def _wrap_generator(
    method: Callable[Concatenate[AsyncClient, _Parameters], AsyncGenerator[_Value, None]],
) -> Callable[Concatenate["Client", _Parameters], Iterator[_Value]]:
    @functools.wraps(method)
    def run_method(self: "Client", /, *arguments: _Parameters.args, **options: _Parameters.kwargs) -> Iterator[_Value]:
        pages = method(self._client, *arguments, **options)

        async def read_page() -> _Value:
            return await anext(pages)

        with contextlib.suppress(StopAsyncIteration):
            while True:
                yield self._run_coroutine(read_page)

    return run_method


class Client:
    """A client of one cluster, with the methods of AsyncClient. Threads may share it. A failed call raises QuorateError."""

    def __init__(self, config: Config) -> None:
        self._client = AsyncClient(config)
        self._process_id = os.getpid()
        self._lock = threading.Lock()
        self._is_closed = False
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="quorate-client", daemon=True)
        self._thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Waits for the current attempts of unfinished calls, and closes the sockets."""
        with self._lock:
            if self._is_closed or self._process_id != os.getpid():
                return
            self._is_closed = True
        asyncio.run_coroutine_threadsafe(self._finish_calls(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def set_token(self, token: str) -> None:
        """Replaces the token of the calls that begin from now on."""
        self._client.set_token(token)

    create_command_id = _wrap_coroutine(AsyncClient.create_command_id)
    submit = _wrap_coroutine(AsyncClient.submit)
    query = _wrap_coroutine(AsyncClient.query)
    find_receipt = _wrap_coroutine(AsyncClient.find_receipt)
    get_proof = _wrap_coroutine(AsyncClient.get_proof)
    read_changes = _wrap_coroutine(AsyncClient.read_changes)
    follow_changes = _wrap_generator(AsyncClient.follow_changes)
    export_rows = _wrap_generator(AsyncClient.export_rows)

    async def _finish_calls(self) -> None:
        await self._client.aclose()
        await asyncio.gather(*(asyncio.all_tasks() - {asyncio.current_task()}), return_exceptions=True)
        await self._loop.shutdown_asyncgens()

    def _run_coroutine(self, create_coroutine: Callable[[], Coroutine[Any, Any, _Value]]) -> _Value:
        if self._process_id != os.getpid():
            raise RuntimeError("the client was created before a fork; create one in each process")
        with self._lock:
            if self._is_closed:
                raise RuntimeError("the client is closed")
            future = asyncio.run_coroutine_threadsafe(create_coroutine(), self._loop)
        try:
            return future.result()
        finally:
            future.cancel()  # After a KeyboardInterrupt, the call must not keep retrying.
