# Two surviving nodes that both restarted trusted no clock

**Found by:** An independent model tester (`modules/restarted_survivors_lack_trusted_clock`).

**How it showed:** With two of four nodes down, a restart of both other processes stopped the four of eight partitions that they were serving. Nothing was lost.

**Cause:** From four nodes on, a starting process needed two agreeing peers, and a replica resumes only with a trusted clock.

**Fix:** One peer suffices if the previous process of this boot trusted the clock, it has not stepped, and no peer has objected for a sample's lifetime. That process would have kept its
trust too. A clock that disagrees saves its baseline negated, so a restart does not clear the verdict.

**Cost:** An older build reads a negated baseline as a step, until its peers agree with its clock.

**Test:** `TestOnePeerSufficesOnlyForAClockThatWasTrustedBeforeTheRestart` fails without the fix.
