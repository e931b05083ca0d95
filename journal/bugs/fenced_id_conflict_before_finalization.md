# `id_conflict` without a committed request, during an upgrade

**Found by** a model developer, while tracing 37 such answers in a recorded run of `3cee434d` beside the new build.

**The trace.** That record was not kept, so the scenario ran again, with a new build whose leaders marked their refusals. Of 640 conflicts while builds were mixed, 123 came from new leaders, and all of those were right.
The check failed 60 times, each for a leader of `3cee434d`, which [answers from an undecided attempt](conflicting_request_runs_after_refusal.md). A new node passes that answer on, and cannot tell it from a true one. It ends with the last old leader.

**What the new build could cause.** Reading every source of that code showed one case. Until `finalize-upgrade`, [an ID that a cold start has ended](fenced_id_reports_conflict.md) still gave another request `id_conflict`,
since the code is part of the entry's digest. The repeated run had no cold start, so this does not explain its failures.

**Fix.** The entry's result stays. It has a flag outside the digest, and the leader answers `too_old`. That costs nothing.

**Test.** `TestIDThatAFenceHasEndedGivesNoConflict` in `internal/protocol/partition` fails at protocol 4 without the fix.
