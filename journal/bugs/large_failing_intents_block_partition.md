# Large failing intents blocked their partition

`effects/large_failing_intents_block_partition`. Found by: an independent model tester.

**How it showed.** Behind 200 failing intents of 200 KiB, 0 of 20 others were sent in 45 s.

**Cause.** Intents that waited for a retry filled the window's 32 MiB.

**Fix.** Above 16 MiB, a failed intent's body is dropped, and encoded again when it is due.

**Cost.** One read for each such retry. A window can hold 64 MiB while those are in flight.

**Test.** `TestLargeFailingIntentsKeepNoOtherOut` fails without the fix. The script now sends the 20 at once.
