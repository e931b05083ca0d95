# A resumed leader sent payouts during a pause

`effects/deposed_leader_ignores_pause`. Found by: an independent model tester.

**How it showed.** `effects pause` succeeded during a leader's SIGSTOP. After SIGCONT that leader sent its pending payouts.

**Cause.** It sent from state of unbounded age.

**Fix.** The send lease of [deposed_leader_pays_declined](deposed_leader_pays_declined.md). `effects pause` returns one lease after its last commit, when no deposed leader can start a send.

**Cost.** The command takes 2 s longer.

**Test.** `TestIsolatedFormerLeaderStopsCallingTheGateway` fails without the fix. The script now has 0 payments.
