# An expired effect key was emitted again

`expired_effect_key_is_emitted_again`. **Found by** a model tester, on real processes.

**How it showed.** A bonus was paid twice once its key had expired. As `rollback_expires_permanent_effect_keys`, a rollback deleted a key that a later version keeps. As `resend_expires_pending_effect_key`, the key of a resent intent expired before its result.

**Cause.** The active version's declaration applied to every key of the entity type, and nothing refused a deleted key.

**Fix.** From protocol 5, only a key that ends with a date, and whose emitter has declared it, expires. A date below the floor is refused under every version. All other keys stay for good. [Checked expiry](../checked-expiry.md) has the design and its cost.

**Test.** `TestNoEffectKeyIsEmittedTwice` and `TestEffectKeyExpiresByItsDateAndTheTimeOfItsResult` in `internal/core`.
