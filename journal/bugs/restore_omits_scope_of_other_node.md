# A loss during a rolling change of a credential paid twice

`effects/restore_omits_scope_of_other_node`. **Found by** an independent model tester, on real processes.

**How it showed.** One node got a new token. Another took over with the old one, and paid. A restore, or old disks, lost that payment. The new token's listing lacked it, so the hold ended unaided, and the resubmitted command was paid again.

**Cause.** The records in `ledger/scopes/` named no node, and were read as one sequence. The first node's new scope hid that the others still had the old one. A `request_timeout` or a gateway that only some nodes had was hidden likewise.

**Fix.** Each node has its own sequence, and a period has every record that was a node's last one in it. The remaining nodes end the sequence of a removed one, and a restored cluster's first record ends those of its predecessor.

Writing each node's record again periodically was rejected: it misses a node that cannot reach the archive for longer than the period, and one forgotten node adds objects without end.

**Cost.** One object for each node and change, under a new form of name that no release has written, and one read for each node in each check. A stopped node's record counts until the node is removed.

**Test.** `TestKeyScopeCountsUntilItsNodeChangesItOrIsGone` in `internal/process/daemon` fails without the fix. The script now has one payment, and the hold stays, after a restore and after old disks.
