# K33: smaller faults of the console

**Found by:** An independent model tester, in Chromium (K33).

**How it showed:** A change of leader drew an unmarked dip. Overview omitted a paused gateway, and a failing one was "active". The leaf of a result
showed a command ID. "Send again" seemed to change an intent's creation time, and was cut off at 1280 px.

**Cause:** The pages omitted what they knew, or mislabelled it. A resend queues the intent again, and its key retention counts from then.

**Fix:** Partial samples have a dashed line. Overview names paused and held gateways and failed sends. An outbox with pending intents and a recent
error is "retrying". A result has no command ID. The column is "Last queued", and buttons wrap. K18.md has the other items.

The list of modules names each version's gateways, so Pause exists before the first intent.

Naming an unknown field compiled and retained every staged manifest. It now decodes them up to the first that has the field, and retains only the message.

The payout trace covers only the home and the decider, as the page says. The untraced stalls on 300 machines and the agreement of amd64 with arm64
need machines that were not available. The locks of failed sends' retries, which 60 seeds did not reproduce, were not tried again.

**Test:** Two tests in `internal/process/console/browsertest/console.test.js`, from "a paused or failing gateway" on, and a check of the review queue's width.
"a gateway is paused before its first intent" covers Pause, and `TestNamingAnUnknownFieldLoadsNoVersion` in `internal/core` the manifests.
