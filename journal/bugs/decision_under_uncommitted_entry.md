# A lost decision was not listed if the kept log reached its index

`decision_under_uncommitted_entry`. **Found by** reading the code behind the manual hold. No release has it.

**How it showed.** The disks were copied while a leader had uncommitted entries. Its successor replaced them, and committed an operator's pause at one of their indexes.
A cold start from those copies found the loss, and began a manual hold. `effects lost` did not list the pause, and the release resumed payments. The same held for a
`resolve applied`, whose key then had no mark and could be paid again.

**Cause.** `ListLostDecisions` read only the archived entries from the first index of the new epoch. The cold-start check already knew that an earlier index proves nothing.

**Fix.** It reads from the index that was archived when the epoch began. A decision below the epoch's first index is kept only if the kept history has archived the same entry.

**Tests.** `TestDecisionIsLostAlthoughTheKeptLogReachesItsIndex` in `internal/protocol/partition` fails without the fix, and
`TestKeptDecisionThatWasArchivedButNotMarkedIsNotLost` fails without the comparison.
