# A control leader without a location stopped its repair for good

**Found by:** A model tester, from reading the code.

**Symptom.** The third location was emptied, and the leader lacked its mount. It stayed `joining` on the other nodes.

**Cause.** Only that leader repaired.

**Fix.** Clock replies carry a score of the locations that a node can use. The first node with a greater one than the leader's repairs too. A repair by all nodes would multiply a join's copy, and a transfer of leadership would never end while a location is down for all.

**Cost.** Three bytes in each clock reply. Growth from one location still needs every live node's vote.

**Test.** `TestLocationThatTheControlLeaderLacksJoinsAgain` (e2e), `TestOneNodeRepairsBesideALeaderWithLessAccess`.
