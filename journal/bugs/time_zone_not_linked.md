# modules/time_zone_not_linked

**Found by** an independent model tester. `time.LoadLocation` failed on the cluster inside a `String` method that only `fmt` called.

**Cause.** The build linked the time zone database only if its analysis reached the call, and it reached a method only where analyzed code named it.

**Fix.** Any reference to `time.LoadLocation` outside the standard library links the database, so a module that never calls it may be larger than before. The analysis of package state had
the same gap: it now also visits the methods of a used type that the standard library's interfaces name.

**Test.** `TestTimeZonesAreLinkedForAMethodThatOnlyTheStandardLibraryCalls` in `internal/command/modulebuild` failed before the fix. The script passes.
