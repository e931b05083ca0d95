# A majority does not repeat a query's computation (open)

`read_check_skips_computation`. **Found by** a model reviewer, from the manual.

**How it shows.** A replica whose memory or processor is faulty computes a wrong result from the right rows. The read check passes, and the client gets that result.

**Why it stays open.** A repetition on the witnesses was designed from the code, and not built.

- A witness checks rows in its committed store, but can run a handler only on its executed state. Wherever a later entry has locked or written the entity, the query would go through the log.
- A query at a cut reads rows that only its leader keeps, so no witness can repeat it.
- A long query would block every replica of its partition, and session reads on followers would add no capacity.
- The result then still passes through one node, which routes it and encodes its JSON. The same fault there gives the same wrong answer, so only a client that asks several nodes, or verifies a proof, removes the kind.

A command has both the majority's digest and a proof, so the remedy is to declare such a handler as one.

**Test.** `TestMajorityChecksTheComputationOfAQuery` in `internal/protocol/partition` is the expected failure.
