# access/nested_manifest

**Found by** an independent model tester. One deployment whose manifest nested fields 3.4 million deep ended two control leaders in turn with a Go stack overflow.

**Cause.** The generated decoder recurses without a limit, and ran before the checks of size and depth.

**Fix.** `schema.DecodeManifest` checks both on the encoded bytes. It decodes every manifest that no deployment has accepted: in the control group, in the authorization of a
token that is limited to one module, and for a replay's candidate. A check in `DecompressArtifact` would also have applied to logged entries. The cost is one more
pass over at most 1 MiB.

**Test.** `TestDeeplyNestedManifestIsRefusedBeforeItIsDecoded` in `internal/protocol/control` overflowed the stack before the fix. The script passes: status 400, no exit.
