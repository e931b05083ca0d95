# A rekey of one location succeeded while the nodes copied it to two others

**Found by:** A model tester, from reading the code.

**Symptom.** It exited with 0, so the operator could delete the key under which the new locations had their copies.

**Cause.** The members are proposed only after the first copy, and the command looked only at them, and only at its start.

**Fix.** The record that precedes the copy refuses it, at its start and again before it retires a key.

**Cost.** After an abandoned growth, `locations/` must be deleted before a rekey. A replacement has [its own record](rekey_during_replacement.md).

**Test.** `TestRekeyRefusesOneLocationOfAGrowingArchive` (e2e).
