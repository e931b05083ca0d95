import hashlib
from datetime import UTC, datetime, timedelta
from uuid import UUID

_UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def build_command_id(unix_ms: int, suffix: bytes) -> UUID:
    """Returns the UUIDv7 of a time and 10 further bytes."""
    content = bytearray(unix_ms.to_bytes(6) + suffix)
    content[6] = content[6] & 0x0F | 0x70
    content[8] = content[8] & 0x3F | 0x80
    return UUID(bytes=bytes(content))


def derive_command_id(key: str, creation_time: datetime) -> UUID:
    """Returns the ID that every client derives from a business key and its time, so that a resend gets the first receipt.

    key must be unique to one command, and creation_time must come with the request, never from a clock.
    The client never renews such an ID.
    """
    if not key:
        raise ValueError("key is empty")
    if creation_time.utcoffset() is None:
        raise ValueError("creation_time has no time zone, so its ID would depend on the machine")
    if not _UNIX_EPOCH <= creation_time <= datetime.max.replace(tzinfo=UTC):
        raise ValueError("creation_time is outside the years 1970 to 9999")
    unix_ms = (creation_time - _UNIX_EPOCH) // timedelta(milliseconds=1)
    return build_command_id(
        unix_ms, hashlib.sha256(b"quorate command id v1\0" + unix_ms.to_bytes(6) + key.encode()).digest()[:10]
    )
