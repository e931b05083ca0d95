# A pending key that a statement lists as paid was sent

`backup/statement_payment_is_sent_again`. **Found by** a model tester, on real processes.

**How it shows.** A payout is paid by cheque and resolved as `applied`. A restore with `--new-archive` loses both, and a client resubmits the claim during the hold.
The operator adds the key to a statement and ends the hold. The key is sent: 10,000 cents beside the cheque.

**Cause.** A listed key whose intent had the same body got no mark, and a lost one only a mark for reconciliation, since a look-up was expected to find both.
The gateway never saw this payment, nor would it find one under another URL or credential. Also, only one node knew of the statement,
so the leader's pass over the fetched listing, or another node's over an earlier statement, could end the hold without it.

**Fix.** A pass over a statement marks each of its lost or unfinished keys. Such an intent needs review unless a look-up finds it applied.
Before `effects match` is accepted, each held partition logs the statement's digest, and then refuses the release of any other pass.

**Cost.** Without `lookup_url`, each pending key of a statement needs review. If the statement's node restarts, the hold waits for the statement even with a `list_url`.

**Test.** `TestKeyThatAStatementListsIsSentOnlyByAnOperator` fails without the marks, and `TestHoldEndsOnlyWithTheLastAcceptedStatement` without the digest. Both are in `internal/protocol/partition`.
