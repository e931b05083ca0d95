# A resumed leader repeated resent payouts under the old credential

`effects/deposed_leader_pays_resent`. Found by: an independent model tester.

**How it showed.** During a leader's SIGSTOP the token was replaced and 10 payouts were resent. After SIGCONT all 10 keys were paid again under the old token.

**Cause.** The old leader still held the intents under their old sequences, and sent from state of unbounded age.

**Fix.** The send lease of [deposed_leader_pays_declined](deposed_leader_pays_declined.md).

**Cost.** That of the lease.

**Test.** `TestResumedLeaderSendsNothingWithoutANewConfirmation` fails without the fix. The script now has 0 of 10 keys paid twice.
