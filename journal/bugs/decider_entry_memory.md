# storage/decider_entry_memory

**Found by** an independent model tester. 800 commands of about 100 bytes took one node above 3,072 MiB, with no refusal. `large_entry_crash_loop.md` has the cause, the fix, its cost and the tests.
The script passes with a peak of 530 MiB: 15 receipts and 785 refusals.
