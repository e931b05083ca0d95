# Nothing noticed an old copy that was lost

**Found by:** A model that read the project's own pages.

**Symptom.** A location stayed `current` with a deleted or damaged object, until an operator ran `archive repair`.

**Cause.** A comparison reads only what is new.

**Fix.** The control group's leader scrubs all copies in small steps, and keeps its position in the archive. An archive
with one location has no second copy, and is not scrubbed. Only the Go test has run it: a node begins after 15 minutes.

**Cost.** Up to 256 KiB/s from each location, and one pass in 30 days.

**Test.** `TestScrubReplacesEveryOldCopyThatIsMissingOrDamaged`.
