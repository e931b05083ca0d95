"""HTTP/1.1 over asyncio streams.

The standard library has no HTTP client for asyncio. This one never repeats a request, and knows whether one was written.
"""

import asyncio
import ipaddress
import ssl
from collections import deque
from dataclasses import dataclass, field
from time import monotonic
from urllib.parse import urlsplit

_IDLE_TIMEOUT = 60  # Below the node's 2 minutes, so that the client closes an idle socket first.
_MAX_RESPONSE_BYTES = 65 << 20  # Above the node's limit for one result.
_MAX_HEADER_BYTES = 1 << 20
_PAGE_STALL_TIMEOUT = 5
_VALIDITY_PERIOD_ERRORS = (9, 10)  # OpenSSL's "not yet valid" and "expired", which are the node's fault.

_Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@dataclass
class HTTPRequest:
    path: str
    headers: dict[str, str] = field(default_factory=dict)
    body: bytes | None = None
    """Selects POST instead of GET."""
    is_page: bool = False
    """Exempts the request from the overload timeout, and its response from all timeouts while it keeps arriving."""


@dataclass
class HTTPResponse:
    status: int
    headers: dict[str, str]
    """The names are in lower case."""
    body: bytearray


class TransportError(Exception):
    """An attempt without a complete response. may_have_arrived is False only if the node cannot have read the request."""

    def __init__(self, message: str, *, may_have_arrived: bool = False, is_misconfiguration: bool = False) -> None:
        super().__init__(message)
        self.may_have_arrived = may_have_arrived
        self.is_misconfiguration = is_misconfiguration


class ConnectionPool:
    """The keep-alive sockets to one node."""

    def __init__(self, url: str, tls_context: ssl.SSLContext) -> None:
        parts = urlsplit(url)
        self.url = f"{parts.scheme}://{parts.netloc}"
        if (
            parts.scheme not in ("http", "https")
            or not parts.hostname
            or parts.port == 0
            or "@" in url
            or url.rstrip("/") != self.url
        ):
            raise ValueError("each of urls must have the form https://HOST:PORT")
        if parts.scheme == "http" and not _is_loopback(parts.hostname):
            raise ValueError(f"{url} has scheme http, expected https for a host other than loopback")
        self._authority = parts.netloc
        self._host = parts.hostname
        self._port = parts.port or {"http": 80, "https": 443}[parts.scheme]
        self._tls_context = tls_context if parts.scheme == "https" else None
        self._is_closed = False
        self._idle_streams: deque[tuple[float, _Stream]] = deque()

    async def send_request(self, request: HTTPRequest, time_limit: float) -> HTTPResponse:
        """Sends request once. Raises TransportError."""
        lines = [f"{'GET' if request.body is None else 'POST'} {request.path} HTTP/1.1", f"host: {self._authority}"]
        lines += [f"{name}: {value}" for name, value in request.headers.items()]
        lines += [f"content-length: {len(request.body or b'')}", "", ""]
        stream = None
        try:
            async with asyncio.timeout(time_limit) as timeout:
                stream = self._take_idle_stream() or await self._open_stream()
                stream[1].write("\r\n".join(lines).encode() + (request.body or b""))
                response = await self._read_response(stream[0], timeout if request.is_page else None)
            if response.headers.get("connection") != "close" and not self._is_closed:
                self._idle_streams.append((monotonic(), stream))
                stream = None
            return response
        except (OSError, EOFError, ValueError, asyncio.LimitOverrunError) as error:
            # A parser's message may quote the response.
            reason = (str(error) or "timed out") if isinstance(error, OSError) else "incomplete or malformed response"
            raise TransportError(f"{self.url}: {reason}", may_have_arrived=stream is not None) from error
        finally:
            if stream is not None:
                _abort_stream(stream)

    def close(self) -> None:
        self._is_closed = True
        while self._idle_streams:
            _abort_stream(self._idle_streams.pop()[1])

    def _take_idle_stream(self) -> _Stream | None:
        while self._idle_streams and self._idle_streams[0][0] < monotonic() - _IDLE_TIMEOUT:
            _abort_stream(self._idle_streams.popleft()[1])
        while self._idle_streams:
            reader, writer = self._idle_streams.pop()[1]
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.transport.abort()
        return None

    async def _open_stream(self) -> _Stream:
        # RFC 6066 forbids the trailing dot of an absolute name in the server name.
        server_name = self._host.removesuffix(".") if self._tls_context else None
        try:
            return await asyncio.open_connection(
                self._host,
                self._port,
                ssl=self._tls_context,
                server_hostname=server_name,
                limit=_MAX_HEADER_BYTES,
                happy_eyeballs_delay=0.25,
            )
        except ssl.SSLCertVerificationError as error:
            message = f"{self.url}: certificate verification failed: {error.verify_message}"
            raise TransportError(message, is_misconfiguration=error.verify_code not in _VALIDITY_PERIOD_ERRORS) from error
        except ssl.SSLError as error:
            if error.reason not in ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE"):
                raise
            raise TransportError(f"{self.url} has scheme https, but the node expects http", is_misconfiguration=True) from error

    async def _read_response(self, reader: asyncio.StreamReader, extendable_timeout: asyncio.Timeout | None) -> HTTPResponse:
        status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").split("\r\n")[:-2]
        # A node answers any request that it has read with HTTP/1.1.
        if self._tls_context is None and status_line.startswith("HTTP/1.0 400"):
            raise TransportError(f"{self.url} has scheme http, but the node expects https", is_misconfiguration=True)
        headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
        response = HTTPResponse(int(status_line[9:12]), headers, bytearray())

        async def read_part(byte_count: int) -> None:
            end = len(response.body) + byte_count
            if end > _MAX_RESPONSE_BYTES:
                raise OSError(f"response exceeds {_MAX_RESPONSE_BYTES} bytes")
            while len(response.body) < end:
                if not (part := await reader.read(end - len(response.body))):
                    raise EOFError
                response.body += part
                if extendable_timeout and response.status == 200:
                    extendable_timeout.reschedule(
                        max(extendable_timeout.when() or 0, asyncio.get_running_loop().time() + _PAGE_STALL_TIMEOUT)
                    )

        if headers.get("transfer-encoding") != "chunked":
            await read_part(int(headers.get("content-length", "")))
            return response
        while chunk_size := int((await reader.readuntil(b"\r\n")).partition(b";")[0], 16):
            await read_part(chunk_size)
            await reader.readexactly(2)
        while await reader.readuntil(b"\r\n") != b"\r\n":
            pass
        return response


def _abort_stream(stream: _Stream) -> None:
    stream[1].transport.abort()


def _is_loopback(host: str) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False
