"""Session tokens.

A token is a version byte and then, for each position, three varints: the differences of partition and epoch (zigzag)
from the previous position, and the log index.
"""

import base64
import re
import threading

_MAX_EPOCHS_PER_PARTITION = 4
_MAX_TOKEN_BYTES = 80 << 10
_UINT64_LIMIT = 1 << 64
_VARINT = re.compile(rb"[\x80-\xff]{0,9}[\x00-\x7f]")

_IndexByEpoch = dict[tuple[int, int], int]


class Session:
    """Remembers what its calls have seen, so that its session reads never go backwards. Threads and tasks may share it."""

    def __init__(self, token: str = "") -> None:
        self._lock = threading.Lock()
        self._indexes: _IndexByEpoch = {}
        self._token = ""
        self.merge_token(token)

    @property
    def token(self) -> str:
        """Continues the session in another process. It is empty for a new session."""
        return self._token

    def merge_token(self, token: str) -> None:
        """Advances the session past token. Raises ValueError if it is malformed."""
        if token in ("", self._token):
            return
        added = _decode_token(token)
        with self._lock:
            # A later epoch does not replace an earlier one: it may have lost that position, which only the partition can tell.
            merged = self._indexes | {key: max(index, self._indexes.get(key, 0)) for key, index in added.items()}
            keys = sorted(merged)
            for oldest, newer in zip(keys, keys[_MAX_EPOCHS_PER_PARTITION:], strict=False):
                if oldest[0] == newer[0]:
                    del merged[oldest]
            self._indexes, self._token = merged, _encode_token(merged)


def _encode_base64(content: bytes | bytearray) -> str:
    return base64.urlsafe_b64encode(content).decode().rstrip("=")


def _encode_token(indexes: _IndexByEpoch) -> str:
    content = bytearray([1])
    previous_partition = previous_epoch = 0
    for (partition, epoch), index in sorted(indexes.items()):
        difference = (epoch - previous_epoch + (1 << 63)) % _UINT64_LIMIT - (1 << 63)
        for number in (partition - previous_partition, difference << 1 ^ difference >> 63, index):
            while number > 0x7F:
                content.append(number & 0x7F | 0x80)
                number >>= 7
            content.append(number)
        previous_partition, previous_epoch = partition, epoch
    return _encode_base64(content)


def _decode_token(token: str) -> _IndexByEpoch:
    content = base64.urlsafe_b64decode(token + "==")
    varints = _VARINT.findall(content, 1)
    numbers = [sum((byte & 0x7F) << 7 * offset for offset, byte in enumerate(varint)) for varint in varints]
    is_canonical = len(content) <= _MAX_TOKEN_BYTES and _encode_base64(b"\1" + b"".join(varints)) == token
    if not is_canonical or len(numbers) % 3 or max(numbers, default=0) >= _UINT64_LIMIT or sum(numbers[::3]) > 0xFFFF:
        raise ValueError("session token is malformed")
    indexes: _IndexByEpoch = {}
    partition = epoch = 0
    for partition_difference, zigzag, index in zip(numbers[::3], numbers[1::3], numbers[2::3], strict=True):
        partition += partition_difference
        epoch = (epoch + (zigzag >> 1 ^ -(zigzag & 1))) % _UINT64_LIMIT
        indexes[partition, epoch] = max(index, indexes.get((partition, epoch), 0))
    return indexes
