# K3: a padded claim ID beyond a member's first 10,000 claims

**Found** by reasoning, in `journal/data-loss-review.md`. A stored `"X1 "` did not make `X1` a duplicate if more than 10,000 of the member's claims sorted before it.

**Cause.** The pass that sets `HasPaddedID`, and the search for a padded variant, both stopped after 20 pages and took that for absence.

**Fix.** An incomplete pass sets the flag. One search (`examples/claims/identifier/variant.go`) now finds case and padding variants: each page starts at the next key with
which a variant can begin, so it skips any run of other claims, and has no page limit. If it ever exceeds the runtime's limit on reads, the claim is rejected, not paid.

**Cost.** A member who had over 10,000 claims when the masks were rebuilt scans a few pages for each claim. A member with a padded ID scans fewer pages than before.

**Tests.** `TestPaddedIDBeyondTheFirstTenThousandClaimsIsADuplicate` in `examples/claims` failed before the fix. `TestNextStartSkipsNoVariant` checks the skip exhaustively on short keys.
On three real nodes, with 10,100 claims and two padded IDs stored by the first release's module, the second release's module accepted the unpadded form of one, and today's rejected that of the other.
