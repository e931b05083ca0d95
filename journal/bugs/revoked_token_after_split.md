# The larger side of a split accepts a revoked token (open)

**Found by:** An independent model tester (`contracts/revoked_token_after_split`).

**How it showed:** Three control replicas were split from four nodes. The revocation answered `{"replicated": true}`, and 60 s later all four accepted
the token.

**Cause:** Half of the nodes renew their token lease without the control group, so that commands continue while it is down.

**Fix:** None is possible while that holds. The four nodes receive the same messages as in a run in which the three have died and nothing is revoked,
and there they must accept the token.

Tried: only half of the control replicas renew the lease. The expected failure below then passes, but three of five nodes refuse every command 30 s after two control replicas have died
(`TestTokenLeaseNeedsHalfOfTheControlGroupOrMostNodes`). That breaks the promise that commands continue without the control group, so it was discarded.

What can be right is the answer. It now has `complete`, which is true only once more than half of the nodes have reported a catalog with the
revocation. Every half overlaps those. `token revoke` fails unless a majority, or every node that it tells itself, has the revocation. The script
still fails.

**Test:** `TestDistributionIsConfirmedOnlyByMoreThanHalfOfTheNodes` and the expected failure `TestLimitLargerSideOfASplitAcceptsARevokedToken`, in
`internal/protocol/node`.

## Through the archive

The argument assumed that the archive is no input. It [records each revocation](unarchived_revocation_is_revived.md), so a node that hears no control leader now reads those records every 10 s, and so does that leader while any node is down.
They only restrict tokens, so no lease depends on them. The limit remains if either side lacks the archive.

**Cost:** One listing in 10 s for each such node. **Test:** `TestHalfOfTheNodesLearnOfARevocationThroughTheArchive` in `internal/process/daemon`.
