package main

import "math/bits"

// The locations model has the fence and the lease of one original and one restore, over an archive in several
// locations. There is one claim. A write reaches each location in a step of its own. A listing is one step: objects
// only appear, except by a rollback, so a listing that takes time sees at least what one at its start would.

const (
	locationCount = 4
	allLocations  = 1<<locationCount - 1
)

// The objects of a location, as bits.
const (
	objectIdentity uint8 = 1 << iota
	objectSegment
	objectMarker
)

// setMembers holds the locations of each set, in the order of their generations. Location 3 replaces location 2,
// or is that storage after it was emptied. The records of set n are bit 2n for its proposal and bit 2n+1 for its commit.
var setMembers = [...]uint8{0b0001, 0b0111, 0b1011}

func getProposalRecord(set uint8) uint8 { return 1 << (2 * set) }
func getCommitRecord(set uint8) uint8   { return 2 << (2 * set) }

// listActiveSets returns a bit for the last committed set in records, and for each proposal after it.
func listActiveSets(records uint8) (active uint8) {
	for set := range uint8(len(setMembers)) {
		if records&getCommitRecord(set) != 0 {
			active = 1 << set
		} else if records&getProposalRecord(set) != 0 {
			active |= 1 << set
		}
	}
	return active
}

type location struct {
	objects, records uint8
	hasID            bool
}

type operation uint8

const (
	writeSegment operation = iota
	// listMarkers ends the program if it finds the marker.
	listMarkers
	// recordMarker lists the marker, and writes it unless a quorum has it.
	recordMarker
	writeMarker
	readCut
	verifyCut
	// verifyMembers ends a session. It repeats the session's operations if they no longer count.
	verifyMembers
	finish
)

// The processes, with their programs. The original repeats its own: it renews its lease, and then archives the intent.
const (
	original = iota
	restorer
	processCount
)

var programs = [processCount][]operation{
	original: {listMarkers, verifyMembers, writeSegment, listMarkers, verifyMembers, finish},
	restorer: {readCut, verifyMembers, recordMarker, writeMarker, verifyMembers, verifyCut, verifyMembers, finish},
}

type process struct {
	// configured is 0 until the process has started. records are those that it has seen.
	configured, records, counter uint8
	// acknowledged have the current write. hasLostQuorum is true if the session has counted a location without an ID.
	acknowledged  uint8
	hasLostQuorum bool
}

// changer makes one set the archive's. written have had the write of its current step.
type changer struct{ step, written, copied, records uint8 }

type locationsState struct {
	locations [locationCount]location
	processes [processCount]process
	changers  [len(setMembers)]changer
	// rolledBack is the location that has lost objects and has not been repaired.
	rolledBack                                uint8
	isCreated, hasEmptied, cutHasIntent       bool
	hasLease, isStable                        bool
	hasHoldEnded, hasOriginalPaid, hasNewPaid bool
}

type locationsModel struct {
	// initialSet is committed at the start. proposedSets has a bit for each set that a changer tries to commit.
	initialSet, proposedSets uint8
	// A claim is paid twice if the cut lacks a stable intent, or if the original still pays after the hold.
	// The searches with a changer take one of the two at a time: the original never loses its lease, or has archived already.
	checksOnlyFence, checksOnlyLease bool
	// These add faults.
	hasRollback, hasEmptying, hasAnyConfig bool
	// Each of these removes one safeguard.
	readsMajorityOnly, writesOneLocation, withoutWriteBack, withoutRepair, countsLocationWithoutID bool
	withoutSecondCopy, withoutCopy, withoutJointQuorum, withoutVerification, withoutRecordsFirst   bool
	trustsConfig, reusesID                                                                         bool
	// toleratesTwoFaults lets a location time out while another is rolled back.
	toleratesTwoFaults bool
	reportsCoverage    bool
}

func (m locationsModel) isQuorum(state *locationsState, own *process, answered uint8) bool {
	active := listActiveSets(own.records)
	switch {
	case m.trustsConfig:
		return 2*bits.OnesCount8(answered) > bits.OnesCount8(own.configured)
	case active == 0:
		first := bits.TrailingZeros8(own.configured)
		return answered>>first&1 != 0 && state.locations[first].objects&objectIdentity != 0
	case m.withoutJointQuorum:
		active &= -active
	}
	if m.reusesID && answered&0b1000 != 0 {
		answered |= 0b0100
	}
	for set, members := range setMembers {
		if active>>set&1 != 0 && 2*bits.OnesCount8(answered&members) <= bits.OnesCount8(members) {
			return false
		}
	}
	return true
}

// mayAnswer reports whether a listing can end with the answers of answered alone. A timeout is the one fault.
func (m locationsModel) mayAnswer(state *locationsState, own *process, answered uint8) bool {
	missing := allLocations &^ answered &^ state.rolledBack
	for index, stored := range state.locations {
		if !stored.hasID {
			missing &^= 1 << index
		}
	}
	return answered&^own.configured == 0 && (state.rolledBack == 0 || missing == 0 || m.readsMajorityOnly || m.toleratesTwoFaults)
}

func (state *locationsState) findHolders(object, answered uint8) (holders uint8) {
	for index, stored := range state.locations {
		if stored.objects&object != 0 {
			holders |= 1 << index
		}
	}
	return holders & answered
}

func (state *locationsState) readRecords(answered uint8) (records, named uint8) {
	for index, stored := range state.locations {
		if answered>>index&1 != 0 {
			if records |= stored.records; stored.hasID {
				named |= 1 << index
			}
		}
	}
	return records, named
}

func (m locationsModel) visitSuccessors(state locationsState, visit func(locationsState, step)) {
	applyStep := func(isEnabled bool, label step, change func(next *locationsState)) {
		if isEnabled {
			next := state
			change(&next)
			m.normalizeState(&next)
			visit(next, label)
		}
	}
	if !state.isCreated {
		applyStep(true, makeStep("the archive is created"), m.createArchive)
		return
	}
	if m.checksOnlyFence && state.cutHasIntent || m.checksOnlyLease && state.hasOriginalPaid && !state.hasNewPaid {
		return
	}
	isRestored := programs[restorer][state.processes[restorer].counter] == finish
	if !state.hasOriginalPaid {
		m.visitProcessSteps(&state, original, applyStep)
	}
	if !isRestored {
		m.visitProcessSteps(&state, restorer, applyStep)
	}
	for set := range uint8(len(setMembers)) {
		if m.proposedSets>>set&1 != 0 {
			m.visitChangerSteps(&state, set, applyStep)
		}
	}
	m.visitFaults(&state, applyStep)
	applyStep(state.hasLease && !m.checksOnlyFence, makeStep("the lease expires"), func(next *locationsState) { next.hasLease = false })
	applyStep(state.hasLease && state.isStable, makeStep("the original pays"), func(next *locationsState) { next.hasOriginalPaid = true })
	// A lease counts from the start of its check, so the hold outlasts a check in flight too.
	applyStep(isRestored && (m.checksOnlyFence || !state.hasLease && state.processes[original].counter != 1) && !state.hasHoldEnded,
		makeStep("the restored cluster ends its hold"), func(next *locationsState) {
			// It looks up an intent that it has, and pays under a new key once an operator has declined that. Otherwise the client resubmits.
			next.hasHoldEnded, next.hasNewPaid = true, !state.cutHasIntent || !state.hasOriginalPaid
		})
}

// normalizeState forgets what no later step reads.
func (m locationsModel) normalizeState(state *locationsState) {
	for set := range state.changers {
		if own := &state.changers[set]; own.written == setMembers[set] {
			own.copied = 0
		}
	}
	if own := &state.processes[original]; m.checksOnlyFence && own.counter < 2 {
		own.counter, state.hasLease = 2, true
	}
	if own := &state.processes[original]; programs[original][own.counter] == finish {
		state.isStable, own.counter = true, 0
	}
	if own := &state.processes[original]; state.isStable && programs[original][own.counter] == writeSegment {
		own.counter = 0
	}
	if state.hasOriginalPaid = state.hasOriginalPaid || m.checksOnlyFence && state.isStable; state.hasOriginalPaid {
		state.processes[original], state.hasLease = process{}, false
	}
	if own := &state.processes[restorer]; programs[restorer][own.counter] == finish {
		*own = process{counter: own.counter}
	}
	for id := range state.processes {
		own := &state.processes[id]
		if !m.hasRollback {
			own.acknowledged = 0
		}
		for set := range uint8(len(setMembers)) {
			if own.records&getCommitRecord(set) != 0 {
				own.records &^= getCommitRecord(set) - 1
			}
		}
	}
}

func (m locationsModel) createArchive(next *locationsState) {
	next.isCreated, next.locations[0].objects = true, objectIdentity
	for index := range next.locations {
		if m.initialSet > 0 && (setMembers[m.initialSet]>>index&1 != 0 || m.reusesID) {
			next.locations[index] = location{objectIdentity, getCommitRecord(m.initialSet), true}
		}
		if next.isStable = m.checksOnlyLease; next.isStable && next.locations[index].objects != 0 {
			next.locations[index].objects |= objectSegment
		}
	}
}

type locationsStepFunction func(isEnabled bool, label step, change func(next *locationsState))

func (m locationsModel) visitProcessSteps(state *locationsState, id uint8, applyStep locationsStepFunction) {
	current := state.processes[id]
	if current.configured == 0 {
		for configured := uint8(1); configured <= allLocations; configured++ {
			// The restore has the new location, and the original still has the old one.
			isUsual := configured == setMembers[1]
			if id == restorer && (m.proposedSets&0b100 != 0 || m.reusesID) {
				isUsual = configured == setMembers[2]
			}
			applyStep(isUsual || m.hasAnyConfig && (id == restorer && (configured == 0b010 || configured == 0b011 || configured == 0b110) || configured == setMembers[0]),
				makeStep("process %d starts with the locations %d", id, configured), func(next *locationsState) { next.processes[id].configured = configured })
		}
		return
	}
	operation := programs[id][current.counter]
	if operation == writeSegment || operation == writeMarker {
		m.visitWriteSteps(state, id, operation, applyStep)
	}
	// Another node of the restored cluster takes over from one that has crashed.
	applyStep(operation == writeMarker, makeStep("a restored node crashes"), func(next *locationsState) { next.processes[id].restartSession(id) })
	for answered := uint8(1); answered <= allLocations && operation != writeSegment && operation != writeMarker; answered++ {
		if m.mayAnswer(state, &current, answered) && (operation == verifyMembers || m.isQuorum(state, &current, answered)) {
			applyStep(true, makeStep("process %d lists the locations %d for its operation %d", id, answered, uint8(operation)),
				func(next *locationsState) { m.applyListing(next, id, operation, answered) })
		}
	}
	// A process that has no quorum reads the records.
	records, _ := state.readRecords(current.configured)
	applyStep(listActiveSets(records|current.records) != listActiveSets(current.records) && (!m.withoutVerification || current.records == 0),
		makeStep("process %d reads the records", id), func(next *locationsState) {
			next.processes[id].records |= records
			next.processes[id].restartSession(id)
		})
}

func (p *process) restartSession(id uint8) {
	for p.counter > 0 && programs[id][p.counter-1] != verifyMembers {
		p.counter--
	}
	p.acknowledged, p.hasLostQuorum = 0, false
}

// finishOperation lets the verification reject fewer sessions than the code does, which also notices an ID that is lost afterwards.
func (m locationsModel) finishOperation(state *locationsState, own *process, answered uint8) {
	_, named := state.readRecords(answered)
	own.counter, own.acknowledged = own.counter+1, 0
	own.hasLostQuorum = own.hasLostQuorum || own.records != 0 && !m.isQuorum(state, own, named)
}

func (m locationsModel) visitWriteSteps(state *locationsState, id uint8, operation operation, applyStep locationsStepFunction) {
	current, object := state.processes[id], objectSegment
	if operation == writeMarker {
		object = objectMarker
	}
	// Without rollbacks, any holder may count as having acknowledged, which permits more.
	if !m.hasRollback {
		current.acknowledged = state.findHolders(object, current.configured)
	}
	for index := range uint8(locationCount) {
		isMember := state.locations[index].hasID || state.hasEmptied || m.trustsConfig || int(index) == bits.TrailingZeros8(current.configured)
		applyStep((current.configured&^current.acknowledged)>>index&1 != 0 && isMember,
			makeStep("process %d writes to location %d", id, index), func(next *locationsState) {
				next.locations[index].objects |= object
				next.processes[id].acknowledged |= 1 << index
			})
	}
	applyStep(m.isQuorum(state, &current, current.acknowledged) || m.writesOneLocation && current.acknowledged != 0,
		makeStep("the write of process %d ends", id), func(next *locationsState) {
			if m.writesOneLocation {
				current.acknowledged = current.configured
			}
			m.finishOperation(next, &next.processes[id], current.acknowledged)
		})
}

func (m locationsModel) applyListing(next *locationsState, id uint8, operation operation, answered uint8) {
	own := &next.processes[id]
	markerHolders, hasSegment := next.findHolders(objectMarker, answered), next.findHolders(objectSegment, answered) != 0
	switch {
	case operation == verifyMembers:
		m.verifyMembers(next, id, answered)
	case operation == listMarkers && markerHolders != 0, operation == verifyCut && hasSegment != next.cutHasIntent:
		own.restartSession(id)
	case operation == recordMarker && markerHolders != 0 && (m.withoutWriteBack || m.isQuorum(next, own, markerHolders)):
		if !m.withoutWriteBack {
			answered = markerHolders
		}
		m.finishOperation(next, own, answered)
		own.counter++
	default:
		if m.finishOperation(next, own, answered); operation == readCut {
			next.cutHasIntent = hasSegment
		}
	}
}

func (m locationsModel) verifyMembers(next *locationsState, id, answered uint8) {
	own := &next.processes[id]
	records, named := next.readRecords(answered)
	if listActiveSets(own.records) == 0 || m.countsLocationWithoutID || m.trustsConfig {
		named = answered
	}
	isValid := listActiveSets(own.records|records) == listActiveSets(own.records) || m.trustsConfig
	isValid = isValid && m.isQuorum(next, own, named) && (!own.hasLostQuorum || m.countsLocationWithoutID || m.trustsConfig)
	if m.withoutVerification {
		isValid, records = true, 0
	}
	if own.records |= records; isValid {
		own.counter, own.hasLostQuorum = own.counter+1, false
		next.hasLease = next.hasLease || id == original && own.counter == 2
	} else {
		own.restartSession(id)
	}
}

// The steps of a change. Each write reaches every member of the new set, and each step ends with a listing of the records.
const (
	changeBegin uint8 = iota
	changeName
	changeFirstCopy
	changePropose
	changeSecondCopy
	changeCommit
	changeDone
)

func (m locationsModel) visitChangerSteps(state *locationsState, set uint8, applyStep locationsStepFunction) {
	current, members := state.changers[set], setMembers[set]
	records, named := state.readRecords(members)
	if current.step == changeBegin {
		own := process{configured: members, records: records}
		applyStep(listActiveSets(records) < 2<<set && records&getCommitRecord(set) == 0 && m.isQuorum(state, &own, named|1),
			makeStep("the change to set %d begins", set), func(next *locationsState) {
				next.changers[set] = changer{step: changeName, records: records | getCommitRecord(0)}
			})
		return
	}
	remaining := members &^ current.written
	for targets := uint8(1); targets <= remaining && current.step != changeDone; targets++ {
		// A partial copy matters only to a restore that is given one new location. The code names the locations in order.
		isEnabled := targets == remaining
		if current.step == changePropose || current.step == changeCommit {
			isEnabled = targets&remaining != 0 && bits.OnesCount8(targets) == 1
		} else if m.hasAnyConfig {
			isEnabled = targets == remaining&-remaining
		}
		applyStep(isEnabled, makeStep("the change to set %d writes to the locations %d in its step %d", set, targets, current.step),
			func(next *locationsState) { m.applyChangerWrite(next, set, targets) })
	}
	isUnchanged := listActiveSets(records|current.records) == listActiveSets(current.records)
	applyStep(current.step != changeDone && current.written == members && isUnchanged && named == members,
		makeStep("the change to set %d ends its step %d", set, current.step), func(next *locationsState) {
			own := &next.changers[set]
			own.step, own.written, own.copied = own.step+1, 0, 0
			switch own.step {
			case changeFirstCopy, changeSecondCopy:
				if own.copied = objectIdentity; !m.withoutCopy && (own.step == changeFirstCopy || !m.withoutSecondCopy) {
					own.copied = state.mergeObjects(members)
				}
			case changePropose:
				own.records |= getProposalRecord(set)
			case changeCommit:
				own.records |= getCommitRecord(set)
			}
		})
}

func (m locationsModel) applyChangerWrite(next *locationsState, set, targets uint8) {
	own := &next.changers[set]
	own.written |= targets
	for index := range next.locations {
		if stored := &next.locations[index]; targets>>index&1 != 0 {
			if stored.objects |= own.copied; !m.withoutRecordsFirst || own.step >= changePropose || index == 0 {
				stored.records |= own.records
			}
			// An emptied location would get a new ID, which set does not have.
			stored.hasID = stored.hasID || own.step == changeName && (!next.hasEmptied || index == 3)
		}
	}
}

func (state *locationsState) mergeObjects(locations uint8) (objects uint8) {
	for index, stored := range state.locations {
		if locations>>index&1 != 0 {
			objects |= stored.objects
		}
	}
	return objects
}

func (m locationsModel) visitFaults(state *locationsState, applyStep locationsStepFunction) {
	records, named := state.readRecords(allLocations)
	isReplicated := listActiveSets(records)&1 == 0 && records != 0 && state.rolledBack == 0 && !state.hasEmptied
	for index := range uint8(locationCount) {
		stored := state.locations[index]
		for _, lostObjects := range []uint8{objectSegment, objectMarker, objectSegment | objectMarker} {
			applyStep(m.hasRollback && isReplicated && stored.objects&lostObjects == lostObjects, makeStep("location %d is rolled back", index),
				func(next *locationsState) {
					next.locations[index].objects, next.rolledBack = stored.objects&^lostObjects, 1<<index
				})
		}
		applyStep(m.hasEmptying && isReplicated && stored.hasID, makeStep("location %d is emptied", index),
			func(next *locationsState) { next.locations[index], next.hasEmptied = location{}, true })
	}
	// A comparison that overlaps a write may not see it, so the fault lasts until a later one.
	isWriting := state.processes[original].acknowledged|state.processes[restorer].acknowledged != 0
	applyStep(state.rolledBack != 0 && !isWriting, makeStep("the locations are repaired"), func(next *locationsState) {
		for index := range next.locations {
			if next.rolledBack = 0; named>>index&1 != 0 && !m.withoutRepair {
				next.locations[index].objects = state.mergeObjects(named)
			}
		}
	})
}

func (m locationsModel) findViolation(state locationsState) string {
	records, _ := state.readRecords(allLocations)
	switch {
	case state.hasOriginalPaid && state.hasNewPaid:
		return "claim is paid twice"
	case m.reportsCoverage && state.hasHoldEnded && state.hasEmptied && records&getCommitRecord(2) != 0:
		return "coverage goal is reached"
	}
	return ""
}

func listLocationsSearches() []search {
	const paidTwice, growth, replacement = "claim is paid twice", 0b010, 0b100
	defineSearch := makeSearch[locationsState]
	return []search{
		defineSearch("locations/design_with_rollbacks", "", locationsModel{initialSet: 1, hasRollback: true, hasEmptying: true, hasAnyConfig: true}),
		defineSearch("locations/fence_with_growth", "", locationsModel{checksOnlyFence: true, proposedSets: growth, hasAnyConfig: true}),
		defineSearch("locations/lease_with_growth", "", locationsModel{checksOnlyLease: true, proposedSets: growth, hasAnyConfig: true}),
		defineSearch("locations/fence_with_replacement", "", locationsModel{checksOnlyFence: true, initialSet: 1, proposedSets: replacement, hasEmptying: true}),
		defineSearch("locations/lease_with_replacement", "", locationsModel{checksOnlyLease: true, initialSet: 1, proposedSets: replacement, hasEmptying: true}),
		defineSearch("locations/coverage", "coverage goal is reached",
			locationsModel{checksOnlyFence: true, initialSet: 1, proposedSets: replacement, hasEmptying: true, reportsCoverage: true}),

		defineSearch("locations/reads_majority_only", paidTwice, locationsModel{initialSet: 1, hasRollback: true, readsMajorityOnly: true}),
		defineSearch("locations/writes_one_location", paidTwice, locationsModel{initialSet: 1, writesOneLocation: true}),
		defineSearch("locations/without_write_back", paidTwice, locationsModel{initialSet: 1, withoutWriteBack: true}),
		defineSearch("locations/without_repair", paidTwice, locationsModel{initialSet: 1, hasRollback: true, withoutRepair: true}),
		defineSearch("locations/counts_location_without_id", paidTwice, locationsModel{initialSet: 1, hasEmptying: true, countsLocationWithoutID: true}),
		defineSearch("locations/reuses_id", paidTwice, locationsModel{initialSet: 1, reusesID: true}),
		defineSearch("locations/trusts_config", paidTwice, locationsModel{initialSet: 1, hasAnyConfig: true, trustsConfig: true}),
		defineSearch("locations/without_copy", paidTwice, locationsModel{checksOnlyFence: true, proposedSets: growth, withoutCopy: true}),
		defineSearch("locations/without_second_copy", paidTwice, locationsModel{checksOnlyFence: true, proposedSets: growth, withoutSecondCopy: true}),
		defineSearch("locations/without_joint_quorum", paidTwice, locationsModel{checksOnlyFence: true, proposedSets: growth, withoutJointQuorum: true}),
		defineSearch("locations/without_member_verification", paidTwice, locationsModel{initialSet: 1, hasEmptying: true, withoutVerification: true}),
		defineSearch("locations/without_records_first", paidTwice, locationsModel{checksOnlyFence: true, proposedSets: growth, hasAnyConfig: true, withoutRecordsFirst: true}),

		defineSearch("locations/limit_timeout_beside_rollback", paidTwice, locationsModel{initialSet: 1, hasRollback: true, toleratesTwoFaults: true}),
	}
}
