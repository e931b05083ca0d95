# An effect that had moved to another gateway was paid at both

`backup/moved_effect_pays_twice`. **Found by:** An independent model tester.

**Symptom.** A restore lost the deployment that had moved an effect. Resubmitted commands paid again, 200,000 cents for 100,000, and no lost payment was reported.

**Cause.** Holds, matching and look-ups were per gateway, but an emitted key is not. A key that was pending at another gateway counted as a finished intent.

**Fix.** While one gateway is held, a partition calls none. A payment whose key is pending at another gateway is lost. Its key is marked at the other gateways too,
where its intent then needs review. `acknowledge --held decline` moves the other gateways' unpaid intents to review, since the effect may be among them under another key.

**Cost.** All gateways wait for the last one's matching, also for its statement.

**Test.** `TestKeyThatLostHistoryPaidAtAnotherGatewayIsNotSent` fails without each of the first three parts.
