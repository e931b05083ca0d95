# One request with an unknown field ended every replica

**Found by** a model tester, on real processes. Any token that may submit sufficed, and each restart met the entry again.

**Cause.** The generated decoder skips an unknown field without checking a varint's overflow or a group's end tag, and keeps it. The leader logged it.
The in-place decoder of the apply path was stricter, and its error was a fault of the host.

**Fix.** The in-place decoders pass whatever they cannot read to the generated one, which alone decides, so a log that has such an entry is applied.
The leader also drops a command's unknown fields, which protects replicas of the fourth release. Decoding each entry once more on the leader was
rejected: with one definition of "malformed", it could refuse nothing. See also [entry_failure_stops_nodes](entry_failure_stops_nodes.md).

**Test.** `FuzzDecodersAgreeWithGeneratedCode` in `internal/core/inplace`, and `TestLeaderLogsNoUnknownFieldOfACommand` in `internal/protocol/partition`.
