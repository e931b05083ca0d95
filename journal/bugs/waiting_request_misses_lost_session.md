# A waiting command missed the loss of its session

**How it showed.** Found by reading, and confirmed in the partition harness. A home returned a receipt and lost its leader before it logged the outcome. The decider alone
then returned on old disks, without the decision. The session's next command, which was waiting for the home's lock, ran on the state without the acknowledged write and got a receipt.
A retry that had joined the attempt got `too_old` instead of `session_lost`, which `submit --file` takes as proof that its saved receipt is valid.

**Cause.** A command's token was checked only at its arrival. That sufficed while a partition judged only its own positions, because its own cold start ends every waiting request.
From protocol 4 a peer reports its loss through an ordinary entry, and that report is what ends the wait.

**Fix.** The token is checked again when the command is proposed, and when a retry's joined attempt ends. The lock is released only after the report's entry, so the leader has executed the report by then.
Queries were already checked again. Checking at apply was rejected: every command would have to log its token.

**What remains.** A transaction that was proposed before the report, and is still on its way to another participant, is not checked there. That needs the rollback of one partition alone, which is limit `K14`.

**Test.** `TestRequestThatWaitsForALostDecisionDetectsItsLostSession` fails for both commands without the fix.
