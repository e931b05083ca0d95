# Config files with one reading

`{"partitions": 4, "Partitions": 2}`, `0` and `null` each fixed a permanent partition count without a message. Six places
decoded four kinds of file with `encoding/json`, which matches keys in any case, takes the last of several, and skips `null`.

| Option | Result |
|---|---|
| Pointer fields and `DisallowUnknownFields` | Tells 0 from absent, but not `null` from absent, and misses repeats. No lines. |
| The v2 JSON decoder alone | Refuses exact repeats and unknown keys with an offset, but accepts `null`, and map keys that differ in case. |
| **One pass over the tokens, then the v2 decoder** (`internal/library/jsonfile`) | Chosen. The pass refuses `null` and repeats, and records each value's offset. |

Validators run on structs, also for flags and restores, so they know no lines. Their messages already began with the
field's path, and `Locate` looks that path up. A typed error would be safer against a message that breaks the
convention, at the cost of a change to every check; the fallback is the line of the enclosing object.

A wrong guess: `null` could be refused everywhere. The first release writes `"gateways": null` into the config of a
cluster without a gateway, so that one path is allowed.

The flags had relatives: the last of two `--partitions` won, `--archive=` selected the default, and the parser read
`010` as 8.

Of 21 re-saved forms of a specification and 31 of a node config, 28 gave the clean file's result. The other 24 were
refused: 22 with their line (comments, trailing commas, quoted numbers and the like), and two as empty. None was misread.
