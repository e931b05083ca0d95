# A repair took an unknown key for damage

`losses/repair_reverts_key_rotation`, `losses/repair_without_key_hides_damage`. **Found by:** A model tester.

**Symptom.** With an outdated key file, `archive repair` overwrote two current copies with a rolled-back location's, or
verified nothing. It exited with 0.

**Cause.** `ErrUnknownKey` made a copy replaceable, and was no error if every copy had it. The packer could overwrite a
pack in the same way.

**Fix.** A copy is replaced only if its key is retired under one that the file has. Any other unknown key is an error,
and so is a key file whose first key is retired.

**Cost.** A copy whose key ID and header are both destroyed must be deleted by hand.

**Test.** `TestCopyUnderAKeyThatTheKeyFileLacksIsNeitherReplacedNorIntact` and
`TestRepairRefusesAKeyFileWhoseFirstKeyIsRetired`. `TestLocationFromBeforeAKeyRotationStaysBehindUntilRepairAll` now
stores the retired key, as a rekey does.
