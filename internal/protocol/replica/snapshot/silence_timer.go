package snapshot

// silenceTimer decides when either side gives up a transfer whose other side is silent. Waiting holds the snapshot and
// the rows that were received, and giving up repeats the work. So it waits as long as that work has taken.
type silenceTimer struct {
	// workTicks counts the ticks up to the last progress, without outages. pendingTicks have followed it.
	workTicks, pendingTicks, silentTicks int
}

func (t *silenceTimer) observeContact() {
	if t.silentTicks > ActiveUploadTicks {
		t.pendingTicks = 0
	}
	t.silentTicks = 0
}

func (t *silenceTimer) observeProgress() { t.workTicks, t.pendingTicks = t.workTicks+t.pendingTicks, 0 }

func (t *silenceTimer) tickAndCheckExpiry() (isExpired bool) {
	t.pendingTicks++
	t.silentTicks++
	return t.silentTicks > transferTimeoutTicks+t.workTicks
}
