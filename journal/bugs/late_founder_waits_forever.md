# A new cluster never started if one node came a minute late

**Found by** a model tester. The fourth release has it too.

**How it showed.** The third node of a new cluster first started 75 s after the others. It then waited with `a running node has a history that the archive lacks`, and they waited for it, for good.

**Cause.** A group of three needs all its machines for its first epoch. A founder's empty log ends at `GenesisIndex`, which counted as a history once the minute in which it confirms a new cluster had passed.

**Fix.** Only a later index counts. A late node with a copied marker still needs `quorate cluster bootstrap`.

**Test.** `TestLateFounderJoinsPeersWithoutAnEpoch` in `internal/process/daemon`.
