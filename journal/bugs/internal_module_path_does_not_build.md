# A Go module with `internal` in its path does not build

**Found by** a model tester, before the release.

**How it showed.** `example.com/payer/internal/claims` with any dependency failed with "use of internal package".

**Cause.** Each dependency imports the generated package `statewalk`, which was below the author's Go module.

**Fix.** That package is a Go module of its own in the overlay. The go command reads no overlay of `vendor/modules.txt`, so the vendored copies become replacements for that build.

**Tests.** `TestDependencyIsCheckedInAGoModuleWithAnInternalPath` in `internal/command/modulebuild`.
