# K32: the performance page omitted failed runs

**Found by:** An independent model tester, who compared `docs/performance.md` with the journal.

**How it showed:** The page had only a passing drain of 2 million payouts, although [one had stalled](../state-memory.md). Of the [two failed rebuilds](../large-state.md) it had one, with one full disk instead of two.

**Cause:** The page kept each scenario's latest run.

**Fix:** It reports all three failures with the journal's figures. Nothing was measured again, and no test applies. The stalled drain remains unexplained; [K11](K11.md) has the rebuild's fix.
