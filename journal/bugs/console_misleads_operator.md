# The console showed wrong figures, or no warning

**Found by** a model tester, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| "Resolve as applied" did not say that a later payment becomes final | One text for all intents | A second paragraph for a tracked one |
| A manual hold looked automatic, and a pause hid it | The page ignored `causes`, and counted each outbox once | Both states are shown, with the hold's cause and next step |
| A returned payment also counted as applied | `applied_count` never falls, and nothing counted the overlap | `returned_after_applied_count`, from protocol 5. Earlier returns are not in it. |
| "Pending effects" omitted waiting callbacks, and the badges were exact beside a silent partition | Their own sums | The sum of `status`, and `formatSum` |
| A scrolled page gave no sign of its node's death | The alert was at the top | It stays in view, and the page is dimmed |
| No warning for a blocked job, an oversized key, a lost payment or a bank's outage | The page had its own, shorter list | `warnings.js` has those of `status`, but for the size of the send queue |
| A tenant's token gave a lasting error, and "No effect found" | A tenant may not read the status | A note replaces the pages |
| An effect's key gave "command_id must be a UUID" | The node's message | The page names `effects payments` |

**Tests.** Five browser tests in `console.test.js`, from "the overview has the warnings of status" on, and `TestDeclineAfterTheSettlementIsAReturn` in `internal/core`.
