# modules/case_variant_after_rollback

**Found by** an independent model tester. It is the bug of `claim_case_after_rollback.md`, which has the cause, the fix, its cost and the tests. Here the rollback is
made by deploying the first release's artifact again.

The fix defeats this script's set-up, which requires that deployment to succeed. It now ends with `module claims cannot roll back to a version that lacks "field
member/member/claim_id_cases_generation"`. `operations/claim_case_after_rollback` takes the same steps, tolerates the refusal, and passes.

Accepting the rollback and paying rightly afterwards would need a scan for every claim ID with a letter, because the earlier module leaves no trace on the member's row when
the member's share is zero. The earlier module would itself still pay both variants, and would overpay after `update_member`.
