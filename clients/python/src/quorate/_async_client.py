import asyncio
import base64
import dataclasses
import json
import re
from collections.abc import AsyncGenerator, Callable, Mapping, Sequence
from typing import Any, Literal, Self, TypedDict, TypeVar, Unpack
from urllib.parse import quote, urlencode
from uuid import UUID

from ._call import Call, CallContext
from ._config import Config
from ._connection import HTTPRequest, HTTPResponse
from ._documents import ChangePage, CommandResponse, QueryResponse, Receipt, Rejection, RowPage, decode_document
from ._errors import ErrorCode, QuorateError
from ._session import Session

_MAX_REQUEST_BYTES = 1 << 20
_MAX_FEED_WAIT_MS = 1000
_FEED_POLL_DELAY = 0.025  # Follows a page that reaches the end of a feed, so that a busy partition's pages hold many records.

_Value = TypeVar("_Value")
Request = Mapping[str, object] | str
"""A mapping, or JSON text. A value of type bytes is sent as base64."""


class HandlerOptions(TypedDict, total=False):
    session: Session | None
    """Advances past the call."""
    is_batch: bool
    """Marks work that yields to other work under overload. It waits for capacity until Config.timeout."""
    traceparent: str | None
    """The W3C trace that the call continues. A malformed one is ignored."""


class FeedOptions(TypedDict, total=False):
    """Exactly one of cursor and origin must be set."""

    cursor: str | None
    origin: Literal["start", "end"] | None
    tables: Sequence[str]
    """Each "entity_type/table". Limits the feed to their changes."""
    limit: int | None


class AsyncClient:
    """A client of one cluster, for one event loop. A failed call raises QuorateError.

    A command whose task is cancelled may still commit. Rely on Config.timeout, or pass a command_id to retry with.
    """

    def __init__(self, config: Config) -> None:
        self._context = CallContext(config)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.aclose()

    async def aclose(self) -> None:
        """Closes the idle sockets. An unfinished call starts no further attempt."""
        self._context.is_closed = True
        await self._context.nodes.close()

    def set_token(self, token: str) -> None:
        """Replaces the token of the calls that begin from now on."""
        self._context.config = dataclasses.replace(self._context.config, token=token)

    async def create_command_id(self) -> UUID:
        """Returns a UUIDv7 from the cluster's clock. Store it before submit to retry after a crash."""
        return await Call(self._context).generate_command_id()

    async def submit(
        self, module: str, command: str, request: Request, *, command_id: UUID | None = None, **options: Unpack[HandlerOptions]
    ) -> CommandResponse:
        """Runs a command exactly once, with retries. A handler's rejection is a response. Every retry keeps command_id."""
        if command_id is not None and not (isinstance(command_id, UUID) and command_id.version == 7):
            raise ValueError("command_id must be a uuid.UUID of version 7")
        call = Call(self._context, is_command=True, command_id=command_id)

        def decode_command(response: HTTPResponse) -> CommandResponse:
            answer = _decode_answer(response, options.get("session"))
            receipt = decode_document(Receipt, answer.document["receipt"])
            if receipt.command_id != str(call.command_id):
                raise ValueError("the receipt names another command_id")
            return CommandResponse(
                **vars(answer), receipt=receipt, is_replayed=response.headers.get("idempotent-replayed") == "true"
            )

        path = _format_path("commands", module, command)
        return await call.send_until_answered(self._build_request(path, request, options, command_id), decode_command)

    async def query(
        self,
        module: str,
        query: str,
        request: Request,
        *,
        consistency: Literal["strong", "session"] = "strong",
        **options: Unpack[HandlerOptions],
    ) -> QueryResponse:
        """Runs a query. A strong one sees every acknowledged command, and a session one at least what its session has seen."""
        built = self._build_request(_format_path("queries", module, query, consistency=consistency), request, options)
        return await Call(self._context).send_until_answered(
            built, lambda response: _decode_answer(response, options.get("session"))
        )

    async def find_receipt(self, command_id: UUID, home: str) -> Receipt:
        """Returns the receipt of a command on its home entity, such as "member:r05/M17", and runs nothing."""
        path = _format_path("receipts", command_id, home=home)
        return await self._fetch_document(path, lambda document: decode_document(Receipt, document))

    async def get_proof(self, receipt: Receipt) -> str:
        """Returns the JSON proof of a receipt, for "quorate audit verify". The client does not verify it."""
        path = _format_path("partitions", receipt.partition, "proofs", receipt.leaf_index, tree_size=receipt.tree_size)
        return await self._fetch_document(path, json.dumps)

    async def read_changes(self, partition: int, *, wait_ms: int = 0, **options: Unpack[FeedOptions]) -> ChangePage:
        """Returns the next page of a partition's change feed. After cursor_lost, replace the copy with export_rows."""
        parameters = {"cursor": options.get("cursor"), "from": options.get("origin"), "limit": options.get("limit")}
        path = _format_path("partitions", partition, "feed", table=options.get("tables"), wait_ms=wait_ms, **parameters)
        return await self._fetch_document(path, lambda document: decode_document(ChangePage, document), is_page=True)

    async def follow_changes(self, partition: int, **options: Unpack[FeedOptions]) -> AsyncGenerator[ChangePage, None]:
        """Yields page after page, empty ones too, until a request fails after its retries."""
        page = await self.read_changes(partition, **options)
        while True:
            yield page
            if page.remaining_count == 0:
                await asyncio.sleep(_FEED_POLL_DELAY)
            options.update({"cursor": page.cursor, "origin": None})
            page = await self.read_changes(partition, wait_ms=_MAX_FEED_WAIT_MS, **options)

    async def export_rows(self, partition: int, tables: Sequence[str]) -> AsyncGenerator[RowPage, None]:
        """Yields the rows that tables, each "entity_type/table", have at one position. After cursor_lost, export again."""
        path = _format_path("partitions", partition, "rows", table=tables)
        while True:
            page = await self._fetch_document(path, lambda document: decode_document(RowPage, document), is_page=True)
            yield page
            if not page.next_page_token:
                return
            path = _format_path("partitions", partition, "rows", page_token=page.next_page_token)

    async def _fetch_document(self, path: str, decode: Callable[[Any], _Value], *, is_page: bool = False) -> _Value:
        request = HTTPRequest(path, {"authorization": f"Bearer {self._context.config.token}"}, is_page=is_page)
        return await Call(self._context).send_until_answered(request, lambda response: decode(json.loads(response.body)))

    def _build_request(self, path: str, request: Request, options: HandlerOptions, command_id: UUID | None = None) -> HTTPRequest:
        # A misspelled command_id would otherwise be ignored, and a resend would run twice.
        if unknown_names := options.keys() - HandlerOptions.__annotations__.keys():
            raise TypeError(f"unexpected keyword arguments {sorted(unknown_names)}")
        text = (
            request
            if isinstance(request, str)
            else json.dumps(request, ensure_ascii=False, separators=(",", ":"), allow_nan=False, default=_encode_value)
        )
        body = text.encode()
        if len(body) > _MAX_REQUEST_BYTES:
            detail = f"request has {len(body)} bytes, expected at most {_MAX_REQUEST_BYTES}"
            raise QuorateError(ErrorCode.TOO_LARGE, detail, command_id)
        headers = {"authorization": f"Bearer {self._context.config.token}", "content-type": "application/json"}
        if (session := options.get("session")) and session.token:
            headers["session-token"] = session.token
        if options.get("is_batch"):
            headers["quorate-priority"] = "batch"
        if (traceparent := options.get("traceparent")) and re.fullmatch("[!-~]{1,512}", traceparent):
            headers["traceparent"] = traceparent
        return HTTPRequest(path, headers, body)


def _encode_value(value: object) -> object:
    if isinstance(value, bytes | bytearray):
        return base64.b64encode(value).decode()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"request has a value of type {type(value).__name__}, which JSON cannot hold")


def _format_path(*segments: object, **parameters: object) -> str:
    """Omits the parameters that are None."""
    path = "/v1/" + "/".join(quote(str(segment), safe="") for segment in segments)
    query = urlencode({name: value for name, value in parameters.items() if value is not None}, doseq=True)
    return f"{path}?{query}" if query else path


def _decode_answer(response: HTTPResponse, session: Session | None) -> QueryResponse:
    document = json.loads(response.body)
    if sum(name in document for name in ("result", "result_error", "rejection")) != 1:
        raise ValueError("expected either result or rejection")
    rejection = decode_document(Rejection, document["rejection"]) if "rejection" in document else None
    if session is not None:
        session.merge_token(document["session_token"])
    return QueryResponse(rejection, document["session_token"], document)
