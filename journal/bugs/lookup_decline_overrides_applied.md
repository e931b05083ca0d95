# A decline that a look-up found overrode a payment by other means

`backup/lookup_decline_overrides_applied`. **Found by** a model tester, on real processes.

**How it showed.** The gateway refused a transfer without an outcome, and its look-up stated `declined`. An operator paid by cheque and resolved it as `applied`, which a restore lost.
The resubmitted intent was settled as declined, also if a statement listed it, and the next run paid 10,000 cents again.

**Cause.** A mark only forbade a send. Either outcome of a look-up settled the intent.

**Fix.** Only `applied` settles an intent that has a review reason.

**Cost.** Such an intent needs review even if the gateway's decline is the whole truth.

**Test.** `TestDeclineThatALookupFindsDoesNotOverrideALostResolution` in `internal/protocol/partition` fails without the fix.
