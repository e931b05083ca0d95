package quorumstore

import (
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
)

// maxCursorAge is how long a location counts as current without a comparison.
const maxCursorAge = 5 * time.Minute

// RolledBackDetail is the Detail of a location that is StateBehind because it has lost acknowledged writes.
const RolledBackDetail = "it has been rolled back, or has lost objects"

// State says whether a location protects the archive.
type State string

// The values of State.
const (
	// StateCurrent has everything up to the last comparison, and has missed no call of this process since.
	StateCurrent State = "current"
	// StateBehind counts in quorums, and waits for a repair.
	StateBehind      State = "behind"
	StateUnreachable State = "unreachable"
	// StateJoining is empty or new. It counts once it has the votes and a copy of every object.
	StateJoining State = "joining"
	// StateRefused belongs to another archive, or is the same as another location.
	StateRefused State = "refused"
	// StateUnconfigured is a member that no configured location can be.
	StateUnconfigured State = "unconfigured"
)

// Status describes a location as one process sees it.
type Status struct {
	// URL is empty for StateUnconfigured, and Detail for StateCurrent.
	URL    string
	State  State
	Detail string
}

// IsIntact reports whether the location counts in quorums, and has lost no write that it has acknowledged.
// The loss of another location beside one that is rolled back is a second fault, which can hide what only those two had.
func (s Status) IsIntact() bool {
	return s.State == StateCurrent || s.State == StateBehind && s.Detail != RolledBackDetail
}

func (t *locationTable) describeCopy(originalIndex int) string {
	return fmt.Sprintf("it has the ID of %s; if it is a copy of that location, delete its directory %s",
		t.locations[originalIndex].URL, recordPrefix)
}

// classifyLocation returns StateCurrent for every reachable member.
func (t *locationTable) classifyLocation(current *view, index int) (_ State, detail string) {
	switch failure, original := t.getHealth(index).failure, current.findOriginal(index); {
	case failure != nil:
		return StateUnreachable, failure.Error()
	case current.foreign.has(index):
		return StateRefused, ErrForeign.Error()
	case original >= 0:
		return StateRefused, t.describeCopy(original)
	case current.getMembers().has(index):
		return StateCurrent, ""
	case len(t.locations) != config.ReplicatedLocationCount:
		return StateJoining, fmt.Sprintf("it is no member, and can join only once %d locations are configured", config.ReplicatedLocationCount)
	case len(current.ids[index]) > 0:
		return StateJoining, "it is no member, until it has a copy of every object"
	}
	return StateJoining, "it is empty or new, and waits until the nodes have all reached it"
}

// DescribeUnusedLocations says why each location is no reachable member, as far as the last calls have shown.
func (t *locationTable) DescribeUnusedLocations() (descriptions []string) {
	current, hasView := t.getView()
	for index, location := range t.locations {
		if state, detail := t.classifyLocation(current, index); hasView && state == StateJoining {
			descriptions = append(descriptions, location.URL+": it is empty, or no member of the archive")
		} else if state != StateCurrent && state != StateJoining {
			descriptions = append(descriptions, location.URL+": "+detail)
		}
	}
	if len(current.sets) > 0 && len(current.sets[len(current.sets)-1].listIDs()) > len(t.locations) {
		descriptions = append(descriptions,
			fmt.Sprintf("the archive has %d locations, of which %d are given", len(current.sets[len(current.sets)-1].listIDs()), len(t.locations)))
	}
	return descriptions
}

// ListStatuses returns the configured locations in their order, and then the other members. It accesses no location.
func (m *Maintainer) ListStatuses() (statuses []Status) {
	current, _ := m.store.getView()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, location := range m.store.locations {
		status := Status{URL: location.URL}
		status.State, status.Detail = m.store.classifyLocation(current, index)
		switch doubt := m.store.describeDoubt(index); {
		case status.State == StateCurrent && len(current.sets) > 0 && doubt != "":
			status.State, status.Detail = StateUnreachable, doubt
		case status.State == StateJoining && m.refusals[index] != nil:
			status.State, status.Detail = StateRefused, m.refusals[index].Error()
		case status.State == StateCurrent && !current.isInEverySet(index):
			// Until the commit, it cannot make up a quorum of the earlier set.
			status.State, status.Detail = StateJoining, "it is a proposed member, until it has the objects that were written during its copy"
		case status.State == StateCurrent && len(m.store.locations) > 1:
			if status.Detail = m.describeLag(current, index); status.Detail != "" {
				status.State = StateBehind
			}
		}
		statuses = append(statuses, status)
	}
	for len(current.sets) > 0 && len(statuses) < len(current.sets[len(current.sets)-1].listIDs()) {
		statuses = append(statuses, Status{State: StateUnconfigured, Detail: "the archive has a location that the config lacks"})
	}
	return statuses
}

// describeLag returns "" unless the reachable member at index may lack objects that another has.
func (m *Maintainer) describeLag(current *view, index int) string {
	stored, members := m.cursors[index], m.store.getReachable()&current.getMembers()
	newest, now := findNewestCursor(m.cursors, members), m.store.options.GetTime()
	// Without all members, no cursor is written, and a member's own misses cannot be shown to be repaired.
	isComplete := members == m.store.getAllMask() && current.hasAllMembers(members)
	switch {
	case !isComplete && (newest.ID == "" || stored.isCurrentBeside(newest)):
		return ""
	case newest.ID == "":
		return "the locations have not been compared yet"
	case !stored.isCurrentBeside(newest):
		return RolledBackDetail
	case m.store.getHealth(index).missTime.After(stored.StartTime):
		return "it has missed writes"
	case now.Sub(slices.MaxFunc([]time.Time{stored.StartTime, m.degradedTime}, time.Time.Compare)) > maxCursorAge:
		return "the locations were last compared at " + stored.StartTime.UTC().Format(time.RFC3339)
	}
	return ""
}
