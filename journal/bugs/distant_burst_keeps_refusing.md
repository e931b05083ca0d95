# After one burst, a distant partition refused half of its load for good

**Found by** a model tester, in the control run of [the pauses for a slower follower](slow_follower_never_catches_up.md).

**How it showed.** Three processes, 100 ms apart, served 110 commands a second of about 4 ms each on one partition, without a refusal. After one burst of eight more, 48% were refused until the run ended, 25 s later. No answer was wrong.

**Cause.** While entries spent their budget, the leader kept one in flight. The next entry then took the requests of a whole round trip, and spent its budget again, although the processors were idle most of the time.

**Fix.** With a distant quorum, a second entry may follow. It takes only what has arrived during the first one's execution, so below capacity it leaves some budget, and the window opens.
A window from the measured execution time was not built. It would fill the processors in a real overload too, but a wrong estimate could queue 32 slow entries.

| One partition, refused or served | Before | After |
|---|---|---|
| That load and a burst every 5 s, round trip 100 ms: refused | 48% (after a single burst) | 3.0%, 0.8% |
| The same at 250 ms | 75% | 3.8% |
| 800 a second at 100 ms: receipts a second; median latency | 59; 261 ms | 118; 206 ms |
| 800 a second at 12 ms | 174; 84 ms | 221; 101 ms |

Each figure is one run of 25 s on a busy machine.

**Cost.** In an overload between regions, a request can wait for the execution of one more entry. Nothing changes within one data centre.

**Test.** `TestDistantPartitionServesItsLoadAgainAfterABurst` in `internal/protocol/partition` has 58 refusals in the second after the burst without the fix.
