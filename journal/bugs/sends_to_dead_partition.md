# contracts/sends_to_dead_partition

**Found by** an independent model tester. Commands got receipts for 2,303 MiB of sends to a partition that was down, although the limit is 1 GiB.

**Cause.** A send left the counted queue for an uncounted channel.

**Fix.** From protocol 3, a forwarded send counts toward its module's limit until its home acknowledges it. While a channel holds such sends, each acknowledged message is read once more.

**Test.** `TestUnacknowledgedSendsCountTowardTheirModulesLimit` in `internal/core` failed before the fix. The script passes: refusals begin at 1,025 MiB.
