# modules/random_branch_redrawn

**Found by** an independent model tester. A branch taken with 10% probability, which read an undeclared row on another partition, committed for 1% of the commands.

**Cause.** A restart ran with a new seed, so only the runs that had taken the remote branch were drawn again. A retry after a lock or a refusal has the same bias, which keeping the seed within one attempt would not remove.

**Fix.** From protocol 3, a command's seed is a hash of its ID, its home and a secret of the deciding partition. The secret is renewed every 10 minutes of log time, so an old copy of the state predicts nothing.

**Cost and limits.** One more hash for each run. A command whose runs straddle a renewal is drawn again. A send that fails because of its random values repeats them until the next renewal.

**Test.** `TestEveryRunOfACommandHasTheSameSeed` in `internal/core` failed before the fix. The script passes with 421 of 4,000.
