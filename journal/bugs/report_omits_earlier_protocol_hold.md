# A restore's report omitted the cause of an inherited manual hold

`report_omits_earlier_protocol_hold`. **Found by** the simulator: seed 4701358 at `75e9b9d1`. No release has it.

**How it showed.** A cold start under protocol 1 lost a paid intent. The upgrade was finalized, and the hold was not yet released. The latest cut lacked that intent, and its report had no cause
for a manual hold. The cut's state still had the cause, from which a restored leader derives a manual hold, so only the report was wrong.

**Cause.** The report looked only at the protocol version of the cut.

**Fix.** It also reads the cause that the state machine keeps across the upgrade.

**Test.** `TestCutInheritsTheHoldOfAColdStartUnderAnEarlierProtocol` in `internal/process/backup` fails without the fix.
