# A zone that was added while another was lost froze the ranks

`added_zone_freezes_ranks`. **Found by** a model tester, from reading the code.

**How it showed.** In the test, the new zone kept rank 0, and so shared the leaders, although it was 150 ms from the others.

**Cause.** `combineReports` needed a measurement of every pair of zones. No process that starts during a zone's loss can measure that zone.

**Fix.** An unmeasured pair with a lost zone counts as the most distant pair.

**Cost.** The lost zone may lose its rank, and then regains it 10 s after its return.

**Test.** `TestRanksFollowAZoneThatIsAddedWhileAnotherIsLost` in `internal/protocol/topology` fails without the fix.
