# An intermittent outage ended in a cold start

`recovery/intermittent_outage_cold_start`, found by an independent model tester. `fc25118` has it too; [the fix for a total outage](cold_start_after_network_outage.md) missed it.

**How it showed:** For 22 s, all links worked for 30 ms of each second. Up to 7 of 8 partitions then had a cold start, and commands that had never run got `too_old`.

**Cause:** A poll's reply is believed for four ticks, so ten bursts used up the 4 s for an election. Campaigns had backed off to one a second, and lost the race when the links returned.

**Fix:** An interruption takes back the ticks of the stale replies. A reconnection resets the campaigns' backoff, and the cold start needs one uninterrupted second.

**Cost:** Voters that could elect a leader get no cold start while their replies are interrupted, for 0.4 s or more, in every second.

**Test:** `TestIntermittentOutageEndsInAnElection` fails without the fix. `TestLostPollRepliesDoNotPostponeANecessaryColdStart` is unchanged. The script passes.
