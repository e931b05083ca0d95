# Slow clocks ran a lost command just after an archive outage

**Found by:** The second reader of `TestSlowClocksRunNoLostCommandDuringOrAfterAnArchiveOutage`, a model, in the simulated partition only. Clocks that are all slow are outside the fault model (`K4`).

**Symptom.** The test ended its outage after exactly 35 s. At 14 of 20 ends within two seconds, the lost command ran again.

**Cause.** After a cold start, the comparison and the read of the lost time are each repeated every second. Commands wait for the first, but for the second only until its first error.
So they ran for up to a second before the fence moved.

**Fix.** When the comparison passes, a process that lacks the lost time reads it at once, and commands again wait for its result or for 5 s.
An unbounded wait was rejected, because a damaged segment of lost history would then stop the partition.

**Cost.** One more read after an outage. An archive that fails exactly that read leaves the window open.

**Test.** The same, with four ends of the outage.
