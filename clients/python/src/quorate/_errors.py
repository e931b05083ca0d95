from enum import StrEnum, auto
from uuid import UUID


class ErrorCode(StrEnum):
    """A code of the HTTP API. Except with OUTCOME_UNKNOWN and TOO_OLD, the call executed nothing."""

    INVALID_REQUEST = auto()
    NOT_FOUND = auto()
    TOO_LARGE = auto()
    UNAUTHENTICATED = auto()
    FORBIDDEN = auto()
    SESSION_LOST = auto()
    CURSOR_LOST = auto()
    TOO_OLD = auto()
    ID_CONFLICT = auto()
    CLOCK_SKEW = auto()
    OVERLOADED = auto()
    UNAVAILABLE = auto()
    OUTCOME_UNKNOWN = auto()
    INVALID_CONFIG = auto()
    """From the client itself: no node has a trusted certificate and the scheme of its URL."""

    @property
    def is_retryable(self) -> bool:
        """Whether the same request, with the same ID, may succeed later."""
        return self in (ErrorCode.CLOCK_SKEW, ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN)


class QuorateError(Exception):
    """The failure of a call, after its retries. command_id is the ID to retry with, or None if there is none."""

    def __init__(self, code: ErrorCode, detail: str, command_id: UUID | None = None) -> None:
        super().__init__(code, detail, command_id)
        self.code = code
        self.detail = detail
        self.command_id = command_id

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}"
