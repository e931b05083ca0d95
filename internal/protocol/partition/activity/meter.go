// Package activity measures what a replica has executed in the last seconds, and finds its busiest entities.
//
// # Problem
//
// A partition's load includes the commands that it decides, or takes part in, for other homes, and one entity can cause
// most of it. An operator, and the striping of entities, need that entity's ID within seconds. A partition has millions of
// entities, so an exact count of each would cost a map insertion for every command, and unbounded memory.
//
// # Method
//
// A Meter keeps two consecutive windows of windowDuration, and reports their sum. Each window has a Space-Saving summary
// (Metwally, Agrawal and El Abbadi, 2005) of the entities that committed commands have written. Every replica measures,
// so a new leader has figures at once. Nothing here is replicated, or affects an answer.
//
// # Invariants
//
//   - An entity's reported rate never exceeds its true one, so even load shows no busy entity.
//   - That rate is too low by at most the writes of all entities over summarySize.
//   - Memory is constant. Recording allocates only for an ID that is longer than all that its counter has held.
//
// # Rejected alternative
//
// Sampling one command in 16 saves little, and sees nothing at low rates. See journal/partition-load.md.
package activity

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
)

const (
	windowDuration = 2500 * time.Millisecond
	// maxListedEntityCount bounds PartitionLoad.busiest_entities.
	maxListedEntityCount = 5
	// A listed entity was written by at least one in minShareDivisor commands, and more than once.
	minShareDivisor = 100
)

// Meter belongs to one replica's apply loop. Its zero value is ready for use.
type Meter struct {
	// current began at currentStartTime, and previous ended then.
	current, previous *window
	currentStartTime  time.Duration
}

type window struct {
	decidedCount, participatedCount, effectResultCount, queryCount uint64
	busyTime                                                       time.Duration
	entities                                                       summary
}

// advanceWindows returns the window that contains now.
func (m *Meter) advanceWindows(now time.Duration) *window {
	if m.current == nil {
		m.current, m.previous, m.currentStartTime = &window{}, &window{}, now
	}
	elapsedCount := (now - m.currentStartTime) / windowDuration
	for range min(elapsedCount, 2) {
		m.current, m.previous = m.previous, m.current
		m.current.entities.reset()
		*m.current = window{entities: m.current.entities}
	}
	m.currentStartTime += elapsedCount * windowDuration
	return m.current
}

// RecordEntry follows an entry whose execution has taken busyTime, and ended at now.
func (m *Meter) RecordEntry(load *state.EntryLoad, busyTime, now time.Duration) {
	w := m.advanceWindows(now)
	w.busyTime += busyTime
	w.decidedCount += load.DecidedCount
	w.participatedCount += load.ParticipatedCount
	w.effectResultCount += load.EffectResultCount
	for remaining := load.WrittenEntities; len(remaining) > 0; {
		var entity []byte
		entity, remaining, _ = bytes.Cut(remaining, []byte{0})
		w.entities.addEntity(entity)
	}
}

// RecordQuery follows a query that was not logged.
func (m *Meter) RecordQuery(busyTime, now time.Duration) {
	w := m.advanceWindows(now)
	w.busyTime += busyTime
	w.queryCount++
}

// DescribeLoad returns the means of the one to two windowDuration before now.
func (m *Meter) DescribeLoad(now time.Duration) *wire.PartitionLoad {
	current := m.advanceWindows(now)
	previous, seconds := m.previous, (windowDuration + now - m.currentStartTime).Seconds()
	load := &wire.PartitionLoad{
		DecidedRate:      float64(current.decidedCount+previous.decidedCount) / seconds,
		ParticipatedRate: float64(current.participatedCount+previous.participatedCount) / seconds,
		EffectResultRate: float64(current.effectResultCount+previous.effectResultCount) / seconds,
		QueryRate:        float64(current.queryCount+previous.queryCount) / seconds,
		BusyShare:        min((current.busyTime+previous.busyTime).Seconds()/seconds, 1),
	}
	counts := map[string]uint64{}
	current.entities.addGuaranteedCounts(counts)
	previous.entities.addGuaranteedCounts(counts)
	entities := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	for _, entity := range entities[:min(len(entities), maxListedEntityCount)] {
		if rate := float64(counts[entity]) / seconds; counts[entity] > 1 && rate*minShareDivisor >= load.GetCommandRate() {
			load.BusiestEntities = append(load.BusiestEntities, &wire.EntityLoad{Entity: entity, CommandRate: rate})
		}
	}
	return load
}
