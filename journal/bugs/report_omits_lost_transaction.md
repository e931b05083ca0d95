# The restore report omitted a lost transaction

`backup/report_omits_lost_transaction`. **Found by:** An independent model tester, on 14e2085.

**Symptom.** A claim whose home had archived it, and whose decider had not, was lost but not among
`discarded_command_ids`.

**Cause.** Only requests logged after the cut were listed. This one was logged before it, and only its outcome was
discarded.

**Fix.** The list includes the commands in flight at the cut. The printed report also says when the list is incomplete.

**Cost.** A listed command may still complete; its retry then returns the receipt.

**Test.** `TestReportListsATransactionThatOnlyItsHomeHasArchived` (e2e/restore_cut_test.go) fails without the fix. The
script passes.
