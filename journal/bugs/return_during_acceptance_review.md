# A return during the review of an acceptance reached nobody

**Found** by a model tester, by reading, and reproduced on a real node. An operator had declined a payment, and its `accepted` event had opened a review. If `returned` came before `applied`
and before the resolution, it got 204 and left the revision unchanged. `resolve applied` then succeeded, and no review followed, so the books kept a returned payment as paid.

**Cause.** A return contradicted a decline only once `applied` had been reviewed, although an operator may also book a payment from the review of its acceptance.

**Fix.** A return during that review changes its revision and its detail, so the earlier revision is refused. It costs one marker.

**Test.** `TestReturnDuringTheReviewOfAnAcceptanceChangesItsRevision`.
