package quorumstore

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"time"
)

const (
	// suspectRetryInterval is how long calls omit a location that has failed, unless a quorum needs it. A node probes more often.
	suspectRetryInterval = 15 * time.Second
	// writeProbeInterval is the age of a node's last write to a member from which a probe writes too.
	writeProbeInterval = 9 * time.Second
	// maxSilence is how long a location may leave a short request unanswered, and still be shown as reachable.
	maxSilence = 3 * time.Second
)

// health is what the calls of one process have shown of a location.
type health struct {
	// failure is that of the last call. While it is set, the location is a suspect.
	failure error
	// attemptTime is that of the last failure. missTime is the last time at which the location may have missed a write.
	attemptTime, missTime time.Time
	// lastFailure stays set until a write succeeds, at writeTime: reads do not show that a location takes writes.
	lastFailure error
	writeTime   time.Time
	// requestTime is that of the first short request since the last result, or zero.
	requestTime time.Time
	// latency is that of the last listing of its records, or of a read that another location won.
	latency time.Duration
}

// locationTable is the state that a Store shares with its sessions.
type locationTable struct {
	locations []Location
	options   Options
	// isSynchronous makes all calls sequential, with no goroutine and no timer.
	isSynchronous bool
	// isUnchecked ignores the records of membership.
	isUnchecked  bool
	partialNames partialNames

	mutex  sync.Mutex
	view   *view
	health []health
	// hasView is true once the records have been listed.
	hasView bool
}

func newLocationTable(locations []Location, options Options) *locationTable {
	return &locationTable{
		locations: locations, options: options, isSynchronous: len(locations) > 0 && locations[0].Store.IsSynchronous(),
		view:   &view{archiveID: makeArchiveID(options.ClusterID), ids: make([][]string, len(locations))},
		health: make([]health, len(locations)),
	}
}

func (t *locationTable) getAllMask() locationMask { return makeMask(len(t.locations)) - 1 }

func (t *locationTable) getView() (_ *view, isListed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.view, t.hasView
}

func (t *locationTable) applyListings(listings []map[string]records) *view {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.view, t.hasView = t.view.applyListings(listings), true
	return t.view
}

func (t *locationTable) getHealth(index int) health {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.health[index]
}

// recordResult takes the result of a call that its caller has not cancelled.
func (t *locationTable) recordResult(index int, failure error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := &t.health[index]
	if failure != nil || current.failure != nil {
		now := t.options.GetTime()
		current.failure, current.attemptTime, current.missTime = failure, now, now
	}
	current.lastFailure, current.requestTime = cmp.Or(failure, current.lastFailure), time.Time{}
}

// recordShortRequest precedes a call whose duration does not depend on any object's size.
func (t *locationTable) recordShortRequest(index int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.health[index].requestTime.IsZero() {
		t.health[index].requestTime = t.options.GetTime()
	}
}

// recordWrite returns err, which is the result of a write.
func (t *locationTable) recordWrite(index int, err error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err == nil {
		t.health[index].lastFailure, t.health[index].writeTime = nil, t.options.GetTime()
	}
	return err
}

func (t *locationTable) isWriteProbeDue(index int) bool {
	current := t.getHealth(index)
	return current.lastFailure != nil || t.options.GetTime().Sub(current.writeTime).Abs() >= writeProbeInterval
}

// describeDoubt returns "" unless a member whose last call has succeeded may not work all the same.
func (t *locationTable) describeDoubt(index int) string {
	switch current := t.getHealth(index); {
	case current.lastFailure != nil:
		return "it has taken no write since this failure: " + current.lastFailure.Error()
	case !current.requestTime.IsZero() && t.options.GetTime().Sub(current.requestTime) > maxSilence:
		return fmt.Sprintf("it has not answered within %s", maxSilence)
	}
	return ""
}

func (t *locationTable) recordLatency(index int, latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.health[index].latency = latency
}

// planStages returns targets without the suspects, and then those.
func (t *locationTable) planStages(targets locationMask) []locationMask {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var suspects locationMask
	for index, current := range t.health {
		if current.failure != nil && t.options.GetTime().Sub(current.attemptTime).Abs() < suspectRetryInterval {
			suspects |= makeMask(index)
		}
	}
	return []locationMask{targets &^ suspects, targets & suspects}
}

// findFastest returns one of candidates, or 0 if there is none.
func (t *locationTable) findFastest(candidates locationMask) (fastest locationMask) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var minLatency time.Duration
	for index, current := range t.health {
		if candidates.has(index) && (fastest == 0 || current.latency < minLatency) {
			fastest, minLatency = makeMask(index), current.latency
		}
	}
	return fastest
}

// describeMissingQuorum returns the error of a call without a quorum.
// It wraps no error of one location among several, which could be mistaken for the archive's answer.
func (t *locationTable) describeMissingQuorum(firstLocationErr error) error {
	current, _ := t.getView()
	if len(current.sets) == 0 {
		if current.foreign.has(0) {
			return fmt.Errorf("%w: it has the records of another archive's locations", ErrForeign)
		} else if firstLocationErr != nil {
			return firstLocationErr
		}
	}
	reasons := t.DescribeUnusedLocations()
	if len(reasons) == 0 {
		reasons = []string{"they have changed during the call"}
	}
	return fmt.Errorf("%w: %s", ErrNoQuorum, strings.Join(reasons, "; "))
}
