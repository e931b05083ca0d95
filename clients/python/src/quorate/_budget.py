import asyncio

_MAX_RETRY_BURST = 256
_REFILL_INTERVAL = 0.01
_RETRIES_PER_SUCCESS = 4  # More than one, so that the waiting calls drain at a growing rate.


class RetryBudget:
    """Paces the retries of one code at one partition by successes. With backoff alone they grow with the number of calls."""

    def __init__(self) -> None:
        self._retry_count = _MAX_RETRY_BURST
        self._queue = asyncio.Lock()

    async def acquire_retry(self) -> None:
        async with self._queue:
            if self._retry_count == 0:
                await asyncio.sleep(_REFILL_INTERVAL)
            else:
                self._retry_count -= 1

    def record_success(self) -> None:
        self._retry_count = min(self._retry_count + _RETRIES_PER_SUCCESS, _MAX_RETRY_BURST)
