# QuorateDiskSlow was silent at a low load

**Found by:** An independent model tester (`contracts/slow_disk_alert_is_silent`).

**How it showed:** With every sync at 400 ms and one command a second, only about 73% of scrapes were above the threshold, and the alert needs nine in
a row.

**Cause:** Its gauge is the age of the write in progress, which is 0 between writes.

**Fix:** The node exports the count and the time of its syncs, and the alert also uses their ratio. The script only notices that the rule has changed.
On a real process with the same fault, the counters rose by 22 syncs and 8.8 s.

**Test:** "slow syncs alert although no scrape meets one" in `deploy/alerts_test.yml`.
