# Checksums on stored values

## Problem

A query runs on one replica. With the row fault injected on that replica, it returned the changed row until a command or
the scrub found it: up to 33 minutes for a million rows. The simulator knew, and skipped those reads. Reading the code
showed three relatives that are also read from one replica after their entry was confirmed: receipt look-ups, channel
messages, and intents. A changed intent is a wrong payment.

## Options

| Option | Finds | Cost |
|---|---|---|
| A checksum in the read cache and the write buffer | Changes after the value reached storage; not the injected fault, and not a change between a buffer and Pebble | No format change |
| Followers confirm the rows that a query read | Everything | Messages for each query; session reads could no longer run on one replica |
| Log every query | Everything | Five executions for each query |
| **A checksum from the machine's write to its read, stored with the value** | Any change in a buffer, cache, table or snapshot | 5 bytes a value, one CRC-32C for each access |

The checksum sits in one `kv.Store` wrapper inside `core`, so rows and all records share it, and leaves, the scrub and
replay see the same bytes as before. The marker byte 6 has the invalid wire type 6, as do all its one-bit neighbours that
have a field number, so a flipped marker cannot pass as a record of protocol 1.

## Values of protocol 1

A migration at start would checksum whatever each replica holds, a corrupt row included. Instead a value gets its checksum
inside an entry that also mixes it into the output digest: the scrub, or a query that found an unchecked row and was
therefore logged. A replica whose copy is wrong is outvoted in that same entry.

## A wrong checksum inside an entry

The first plan was to stop the entry and rebuild. That leaves a half-applied entry, and a second way to decide a rebuild.
The entry now finishes, with a digest that no other replica has, and the existing vote does the rest. Until then the
replica answers no query alone, because the command may have written well-checksummed rows computed from the bad one.

The simulator now checks every query during its divergence fault: 120 seeds read 59 corrupt values and returned none.

That refusal was first a counter in memory, which a rollback or a restart reset, while the computed rows stayed. Reading found it, not
a seed. It is now a field of the partition's metadata, so only the snapshot that replaces those rows clears it.

## Pairing results with requests

A leader paired an entry's results with its requests by position alone. It now requires that the entry is byte for byte its
oldest proposal, and that each result names the request's ID. Either failure is a fault of the host, and the requests end as unknown.
