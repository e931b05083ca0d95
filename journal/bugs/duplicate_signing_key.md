# One signing key on two nodes made every proof invalid

`access/duplicate_signing_key`. Found by an independent model tester, on real processes.

## How it showed

After n2 was given the key of n1, `audit verify` refused old and new proofs with "ambiguous key", also once the keys were corrected.

## Cause

Nothing kept a membership with a repeated key from being certified, and the Go verifier refused any chain that had one.

## Fix

A leader ignores a key that another node has or had, under any name, and no replica signs such a membership. The node logs an error, and goes
on signing with its [previous key](key_rotation_idle_partition.md). For chains that already have a repeated key, the Go verifier and the leader count it once,
as the TypeScript verifier did. Refusing at start a key with another name was rejected: clusters that run with such a key would not have upgraded.

## Cost

None.

## Tests

`TestKeyOfAnotherNodeIsNotCertified` and `TestKeyThatWasCertifiedForTwoNodesCountsOnce` failed before the fix.
