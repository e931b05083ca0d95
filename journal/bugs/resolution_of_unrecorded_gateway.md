# An `applied` resolution of a gateway that the config lacked could go unreported

`resolution_of_unrecorded_gateway`. **Found by** a model developer, from reading the code. Shown in a test that writes the archive's record directly, not on real processes.

**How it showed.** The archive had an `applied` resolution of a gateway that neither the config nor the period's records of key scopes had. The hold ended with no report.

**Cause.** Each gateway's pass compares only its own resolutions, and only the key scopes revealed [a lost gateway](added_gateway_pays_twice.md). The two records are separate writes.

**Fix.** Such a resolution also opens the `gateway:NAME@EPOCH` record.

**Test.** `TestAppliedResolutionRevealsAGatewayThatNoOtherRecordHas` in `internal/protocol/partition` fails without the fix.
