# A resumed leader paid what had been declined and reissued

`effects/deposed_leader_pays_declined`. Found by: an independent model tester.

**How it showed.** A leader with 10 pending payouts got SIGSTOP. An operator declined and reissued them. After SIGCONT the bank had paid 200,000 cents for 100,000.

**Cause.** Nothing bounded the age of the state from which a leader sent. A detected stall only asked for a look-up, and the gateway does not know an operator's decision.

**Fix.** A send lease (`internal/protocol/executor/send_lease.go`): a call starts only within 2 s, on both clocks, of the start of a ReadIndex round whose index has been released.
It counts from the start because acknowledgements can wait in a socket during a pause. The expiry travels with single, bulk and delegated sends, and is checked just before the socket write.
The documented wait before `declined` or `resend`, and the settling time of a payment hold, include the lease. A pause between that check and the write, or a delayed packet,
cannot be stopped locally; `Not-After` covers those.

**Cost.** Two ReadIndex rounds a second on each partition with pending intents, and one round trip before the first send after 2 s without any. A hold lasts 2 s longer. A leader whose rounds take over 2 s sends nothing.

**Test.** `TestResumedLeaderSendsNothingWithoutANewConfirmation`, `TestEverySendCarriesTheExpiryOfItsLease` and `TestCallIsNotTransmittedAfterItsSendLease` fail without the fix.
The script now has 100,000 cents paid.
