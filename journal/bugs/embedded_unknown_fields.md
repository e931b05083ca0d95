# modules/embedded_unknown_fields

**Found by** an independent model tester. During a rollback, assigning an embedded struct erased the outer row's preserved fields, or copied those of another row.

**Cause.** The codec stored a row's unknown fields in the last `sdk.UnknownFields` that it met, which could be that of an embedded struct.

**Fix.** Only the row's own `sdk.UnknownFields` counts. A row that has one only through an embedded struct has the same fault, so the build refuses it. The manual already required every
stored struct to embed it. The fix is in the SDK, and takes effect when a module is rebuilt with it.

**Tests.** `TestAssigningAnEmbeddedRowKeepsTheUnknownFieldsOfTheOuterRow` and `TestRowMustEmbedUnknownFieldsItself` in `sdk/internal/codec` failed before the fix. The script passes.
