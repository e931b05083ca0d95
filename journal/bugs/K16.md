# K16: former members' keys, and the length of the membership chain (partly open)

**Found by:** An independent model tester, by reading. Both parts were then shown on the verifier that `quorate audit verify` calls, not on a running cluster.

## The chain (fixed)

Each move or key rotation adds a membership, and both verifiers refused more than 4,096, so such a partition never had a valid proof again. The nodes have no such limit.
The verifiers now accept 131,072, more than fit into the 32 MiB of a message between nodes. That size remains the limit: by calculation, over 30,000 memberships of five nodes.
Verification takes time in proportion to the chain. `TestCheckpointVerifiesAfterThousandsOfMoves` fails without the fix, and `proof.test.ts` has the same case.

## Former members' keys (open)

Whoever holds a majority of a past membership's keys can cut the chain there and sign any checkpoint. No offline verifier can refuse that: its input has the form of an honest proof that was
saved under that membership, and saved proofs must keep verifying. A fix needs another input, such as a recent checkpoint from a trusted source.

These designs were considered, and none was built:

| Design | Why the forgery remains |
|---|---|
| A key for each membership, erased when its successor is signed | It narrows who holds such keys, but whoever has kept a majority of them still forges. Old disks have them, and each existing chain can be cut at a membership with today's keys. |
| The verifier requires the latest membership, or a recent signature | It must learn which is the latest, which is the other input. Without that, saved proofs expire. |
| The authority signs each checkpoint | Its key would have to be online, where one node could forge alone. |

Destroy a removed node's config and data directory. To check a doubtful proof, fetch its receipt's proof from the cluster.
`TestLimitKeysOfAFormerMembershipSignACheckpoint` is an expected failure.
