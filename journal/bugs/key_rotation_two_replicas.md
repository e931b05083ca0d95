# `operations/key_rotation_two_replicas`

Found by an independent model tester, on real processes. It has the cause, the fix and the tests of [key_rotation_idle_partition](key_rotation_idle_partition.md).
`TestPreviousKeysCertifyARotationOfAllNodesAtOnce` fails without the kept keys.
