# A discard kept a send that had failed at the same log time

`discard_misses_simultaneous_failure`. **Found by** a model, from reading the code, and reproduced in a Go test.

**How it showed.** A send was listed as blocked, `sends discard` succeeded, and the send committed after a deployment.

**Cause.** A discard selected the sends whose first failure preceded its log time. That time stands still while a leader's clock is behind its predecessor's.

**Fix.** From protocol 3 a discard is dated 1 ns after the log time and after the handler's last discard, and a first failure no earlier than that discard.
Selecting equal times too was rejected, since it would drop the sends that first fail after the discard.

**Cost.** One read for each first failure.

**Test.** `TestDiscardFollowsTheOrderOfEntriesWithOneLogTime` in `internal/core` fails without the fix.
