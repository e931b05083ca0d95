# A node refused to start after a rotation during a rollback

**Found by:** A model tester, from reading the code.

**Symptom.** The fourth release rotated the signing key and then the secret. After the next upgrade, the node said that both had changed at once.

**Cause.** That release rewrites the stored keys, and not the verifier key beside them.

**Fix.** The verifier key begins with the hash of the keys that it was stored with, and is ignored with others.

**Cost.** None.

**Test.** `TestNodeStartsAfterAnEarlierReleaseHasRotatedKeyAndSecret` in `daemon`.
