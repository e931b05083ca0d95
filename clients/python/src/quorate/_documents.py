"""The documents of the HTTP API. They keep its field names, and ignore fields that a later release adds."""

from dataclasses import dataclass, fields
from typing import TYPE_CHECKING, Any, TypeVar

if TYPE_CHECKING:
    from _typeshed import DataclassInstance

JSONObject = dict[str, Any]
_Document = TypeVar("_Document", bound="DataclassInstance")


def decode_document(document_type: type[_Document], document: JSONObject) -> _Document:
    return document_type(**{field.name: document[field.name] for field in fields(document_type) if field.name in document})


@dataclass(frozen=True)
class Receipt:
    """The position of a committed command in its partition's log and audit tree."""

    command_id: str
    partition: int
    epoch: str
    log_index: int
    leaf_index: int
    tree_size: int
    audit_root: str
    code_hash: str
    is_home_unverified: bool = False
    """Only from find_receipt: the archive has lost the command's home, so this may be another entity's receipt."""


@dataclass(frozen=True)
class Rejection:
    """A handler's refusal of a request. It changes no state."""

    code: str
    message: str


@dataclass(frozen=True)
class QueryResponse:
    rejection: Rejection | None
    session_token: str
    document: JSONObject
    """The response as the node has sent it."""

    @property
    def result(self) -> JSONObject:
        """The handler's value. Raises ValueError after a rejection, or if JSON cannot hold the value."""
        if self.rejection is not None:
            raise ValueError(f"the handler has rejected the request as {self.rejection.code}")
        if "result_error" in self.document:
            raise ValueError(self.document["result_error"])
        result: JSONObject = self.document["result"]
        return result


@dataclass(frozen=True)
class CommandResponse(QueryResponse):
    receipt: Receipt
    is_replayed: bool
    """Whether an earlier attempt or call has executed the command."""


@dataclass(frozen=True)
class ChangePage:
    """A part of a partition's change feed. docs/reference/feed.md describes the records."""

    records: list[JSONObject]
    cursor: str
    next_leaf_index: int
    remaining_count: int
    is_caught_up: bool


@dataclass(frozen=True)
class RowPage:
    """A part of an export. The last one has tree_size, and cursor unless the feed is disabled."""

    rows: list[JSONObject]
    next_page_token: str | None = None
    tree_size: int | None = None
    cursor: str | None = None
