# A length check hid a write to an empty package-level map

**Found by** a model, as a regression of [build_refuses_template_copy](build_refuses_template_copy.md) (`f7b7255`).

**How it showed.** `module build` accepted `if len(m) > 0 { m = maps.Clone(m) }; m[k]++` where `m` refers to an empty package-level map. Each run discards that write.

**Cause.** `findGuardOperand` treated an empty value as one that cannot be written. That holds for a nil value and for a slice's elements, but not for a map or a channel.

**Fix.** A length check counts only for a slice.

The same commit treated each slice as full, and so accepted a write to the result of an `append` with spare capacity. That is refused again if the package-level variable, or a field of it, is assigned
from `append`, a slice expression with an upper bound, or `make` with elements and a separate capacity (`hazard/capacity.go`). Refusing every `append` is what had refused a tester's legitimate handlers.

**Cost.** A map that is copied only if it has elements is refused even if it always has some. One slice with spare capacity marks its whole variable. Copy unconditionally in both cases.

**Open** ([indirect_write_passes_build](indirect_write_passes_build.md)). Spare capacity is missed if it comes from a function or another variable, or if the `append` is to a parameter.

**Tests.** `TestFindReportsWritesToAnEmptyMap` and `TestFindReportsWritesAfterAnAppendToSpareCapacity` in `internal/command/modulebuild/hazard` fail without the fix.
