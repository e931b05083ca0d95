# The console searches every partition for a command's intents

## Problem

An intent belongs to the leaf on its entity's partition. That leaf names the decider's, but no leaf names the other direction, so a search from a receipt missed
intents on a third partition. Once receipts named the decider, it missed those of the home too.

## Options

| Option | Result |
|---|---|
| Put the route in the decider's leaf | It costs bytes in every transaction, changes the leaf's format, and does not cover earlier history. |
| Read the route from the decider's entries | It needs a backward scan of archived entries, and still the search below on each partition of the route. |
| Ask for the home entity, and look up its leaf | Built first, and removed. It covers neither a pasted receipt nor a third partition. |
| Ask every partition for a leaf that names the decider's | Chosen. It costs commands nothing, and covers every protocol version. |

A partition holds an attempt until it appends its leaf. One that has no such hold, and no such leaf up to its tree's end, therefore has no share.

## Cost

One page scans up to 32,768 leaves on each partition. For an old command on a busy cluster, the intents are usually in the first page, but the absence of others
is proved only at the trees' ends. The console shows how many leaves remain.

A result's leaf has only 8 bytes of the key, so the whole key costs one read of the segment that has the result's entry.
