# operations/claim_case_after_rollback

**Found by** an independent model tester, after `journal/claim-id-case.md` had predicted it. A claim `1X`, stored during a rollback to the first release's claims module,
was paid again as `1x` afterwards.

**Cause.** That module preserves a member's case masks without adding its claims to them, so the masks looked complete.

**Fix.** The rollback is refused (`claims_rollback_to_first_release.md`). For clusters that have already made it, `ClaimIDCasesGeneration` is now 2, which rebuilds
each member's masks from the stored claims.

**Cost.** The first claim of each existing member scans that member's claims, which takes a second attempt if the provider is on another partition. The three separate
modules never had data of the first release, and rebuild nothing.

**Tests.** `TestMasksThatARollbackMayHaveOutdatedAreRebuilt` in `examples/claims` failed before the fix. The script passes with one payment.
