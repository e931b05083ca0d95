"""Client for Quorate. Its manual is docs/reference/python-client.md in the Quorate repository."""

from ._async_client import AsyncClient
from ._client import Client
from ._command_id import derive_command_id
from ._config import Config, load_cluster_file
from ._documents import ChangePage, CommandResponse, QueryResponse, Receipt, Rejection, RowPage
from ._errors import ErrorCode, QuorateError
from ._session import Session

__all__ = [
    "AsyncClient",
    "ChangePage",
    "Client",
    "CommandResponse",
    "Config",
    "ErrorCode",
    "QueryResponse",
    "QuorateError",
    "Receipt",
    "Rejection",
    "RowPage",
    "Session",
    "derive_command_id",
    "load_cluster_file",
]
