// Package clockguard decides whether a node's wall clock may stamp log entries.
//
// Everything is expressed as an offset: wall time minus this machine's uptime.
// The own offset changes only when the wall clock steps. A peer's offset, its
// wall time minus this machine's uptime, stays valid when the own clock steps.
package clockguard

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// MaxSkew is the permitted difference between two nodes' wall clocks.
	MaxSkew = time.Duration(core.MaxClockSkewNanos)
	// MaxStep is the permitted step of the wall clock against uptime.
	MaxStep = 250 * time.Millisecond

	// The baseline follows a trusted clock by 1 part in slewDivisor: 500 ppm, the most that NTP slews.
	slewDivisor = 2000
	// saveThreshold is how far the baseline may move from its saved value.
	saveThreshold = MaxStep / 10
	// A read of both clocks that was interrupted for longer than maxReadDuration is repeated.
	maxReadDuration = 5 * time.Millisecond
	maxReadAttempts = 8
	// MaxRequiredPeerCount caps the peers that a verdict needs, so that a large cluster needs no majority.
	MaxRequiredPeerCount = 2
)

var (
	stepDetectedStep         = probe.NewStep("clockguard.step_detected")
	disagreementDetectedStep = probe.NewStep("clockguard.disagreement_detected")
	trustRestoredStep        = probe.NewStep("clockguard.trust_restored")
)

// State is the guard's verdict.
type State string

// Only StateTrusted permits stamping.
const (
	StateUnverified  State = "unverified"
	StateTrusted     State = "trusted"
	StateStepped     State = "stepped"
	StateDisagreeing State = "disagreeing"
)

// Config configures a Guard. Its clocks are safe for concurrent use.
type Config struct {
	GetUnixNanos func() int64
	// GetUptime never steps. If SavedBaseline is used, its origin must outlive the process.
	GetUptime func() time.Duration
	PeerCount int
	// SampleLifetime is how long a peer's reading counts.
	SampleLifetime time.Duration
	// SavedBaseline is the last argument of SaveBaseline since uptime began, or 0.
	SavedBaseline int64
	// SaveBaseline may be nil. It must not block. Its argument is negated while the clock disagrees with the peers.
	SaveBaseline func(baseline int64)
	Logger       *slog.Logger
}

// Reading is a node's answer to a peer's question about its clock.
type Reading struct {
	UnixNanos int64
	// IsStepped makes the reading count neither for nor against the peer's clock.
	IsStepped bool
	// IsUntrusted makes the reading count toward a new baseline only together with half of all nodes.
	IsUntrusted bool
}

// sample bounds a peer's offset: it read its clock between the question and the answer.
type sample struct {
	minOffset, maxOffset   int64
	isStepped, isUntrusted bool
	receivedAt             time.Duration
}

// Guard runs on one loop, except for the methods that say otherwise.
type Guard struct {
	config Config
	// baseline is the offset of the last trusted clock; 0 before there was one.
	baseline atomic.Int64
	// isAgreed is the peers' or the operator's verdict, apart from steps.
	isAgreed atomic.Bool

	state                  State
	samples                map[group.NodeID]sample
	savedBaseline          int64
	startedAt, evaluatedAt time.Duration
	// isConfirmed overrides the peers until they agree or the clock steps.
	isConfirmed bool
}

// New returns a Guard, which trusts the clock at once only if there are no peers.
func New(config Config) *Guard {
	g := &Guard{
		config: config, state: StateUnverified, samples: map[group.NodeID]sample{},
		savedBaseline: config.SavedBaseline, startedAt: config.GetUptime(), evaluatedAt: config.GetUptime(),
	}
	g.baseline.Store(int64(time.Duration(config.SavedBaseline).Abs()))
	g.Evaluate()
	return g
}

// ReadTrustedClock returns the wall time and whether that very value may be
// stamped, so no step can pass between the two. It is safe for concurrent use.
func (g *Guard) ReadTrustedClock() (unixNanos int64, isTrusted bool) {
	// isAgreed is stored after baseline, so it is loaded before.
	isAgreed := g.isAgreed.Load()
	unixNanos, offset := g.readClocks()
	return unixNanos, isAgreed && !g.isStepped(offset)
}

// IsTrusted reports whether the clock is trusted now. It is safe for concurrent use.
func (g *Guard) IsTrusted() bool {
	_, isTrusted := g.ReadTrustedClock()
	return isTrusted
}

// GetReading returns the answer to a peer's question. It is safe for concurrent use.
func (g *Guard) GetReading() Reading {
	unixNanos, offset := g.readClocks()
	return Reading{UnixNanos: unixNanos, IsStepped: g.isStepped(offset), IsUntrusted: !g.isAgreed.Load()}
}

// GetState returns the verdict of the last evaluation.
func (g *Guard) GetState() State { return g.state }

// SetPeers replaces Config.PeerCount and Config.SampleLifetime.
func (g *Guard) SetPeers(peerCount int, sampleLifetime time.Duration) {
	g.config.PeerCount, g.config.SampleLifetime = peerCount, sampleLifetime
}

// RecordReading records a peer's answer to a question sent at uptime askedAt.
func (g *Guard) RecordReading(peer group.NodeID, askedAt time.Duration, reading Reading) {
	now := g.config.GetUptime()
	g.samples[peer] = sample{
		minOffset: reading.UnixNanos - int64(now), maxOffset: reading.UnixNanos - int64(askedAt),
		isStepped: reading.IsStepped, isUntrusted: reading.IsUntrusted, receivedAt: now,
	}
}

// Confirm records an operator's statement that the wall clock is right.
func (g *Guard) Confirm() {
	_, offset := g.readClocks()
	g.config.Logger.Warn("an operator confirmed the wall clock", "previous_state", g.state)
	g.setBaseline(offset)
	g.isConfirmed = true
	g.isAgreed.Store(true)
	g.Evaluate()
}

// Evaluate updates the verdict. Call it periodically and after new readings.
func (g *Guard) Evaluate() {
	_, offset := g.readClocks()
	now := g.config.GetUptime()
	maxSlew := int64(now-g.evaluatedAt) / slewDivisor
	g.evaluatedAt = now
	isSupported, isOpposed := g.comparePeers(offset, now)

	// Peers that have not stepped vouch for a step: it corrected this clock.
	if isSupported && (g.baseline.Load() == 0 || g.isStepped(offset) && g.config.PeerCount > 0) {
		g.setBaseline(offset)
	}
	switch {
	case g.isStepped(offset):
		g.isConfirmed = false
		g.setState(StateStepped, offset)
		return
	case isSupported:
		g.isConfirmed = false
		g.isAgreed.Store(true)
	case isOpposed && !g.isConfirmed:
		g.isAgreed.Store(false)
		g.saveBaseline(-g.baseline.Load())
		g.setState(StateDisagreeing, offset)
	}
	if g.isAgreed.Load() {
		baseline := g.baseline.Load()
		g.setBaseline(baseline + min(max(offset-baseline, -maxSlew), maxSlew))
		g.setState(StateTrusted, offset)
	}
}

// comparePeers counts a peer only if its whole interval is inside, or outside,
// the permitted skew. A slow round trip thus decides nothing.
//
// The nodes of one zone can boot with the same wrong time, and answer each other first. A new baseline therefore
// needs half of all nodes, or else peers that are trusted themselves, once the others have had time to object.
func (g *Guard) comparePeers(offset int64, now time.Duration) (isSupported, isOpposed bool) {
	agreeingCount, trustedCount, disagreeingCount := 0, 0, 0
	low, high := offset-int64(MaxSkew), offset+int64(MaxSkew)
	for _, peer := range g.samples {
		switch {
		case peer.isStepped || now-peer.receivedAt > g.config.SampleLifetime:
		case peer.minOffset >= low && peer.maxOffset <= high:
			agreeingCount++
			if !peer.isUntrusted {
				trustedCount++
			}
		case peer.maxOffset < low || peer.minOffset > high:
			disagreeingCount++
		}
	}
	peerCount := g.config.PeerCount
	if disagreeingCount > agreeingCount {
		return false, disagreeingCount >= min(peerCount, MaxRequiredPeerCount)
	}
	requiredCount := min((peerCount+1)/2, MaxRequiredPeerCount)
	hasBaseline := g.baseline.Load() != 0 && !g.isStepped(offset)
	hasWaited := now-g.startedAt >= g.config.SampleLifetime
	// The previous process trusted this clock, and would have continued to among the same peers.
	if g.state == StateUnverified && g.config.SavedBaseline > 0 && hasBaseline && hasWaited && disagreeingCount == 0 {
		requiredCount = min(requiredCount, 1)
	}
	hasTrustedSupport := trustedCount >= requiredCount && hasWaited
	return agreeingCount >= requiredCount && (hasBaseline || agreeingCount >= peerCount/2 || hasTrustedSupport), false
}

func (g *Guard) readClocks() (unixNanos, offset int64) {
	after := g.config.GetUptime()
	for range maxReadAttempts {
		before := after
		unixNanos = g.config.GetUnixNanos()
		after = g.config.GetUptime()
		if after-before <= maxReadDuration {
			break
		}
	}
	return unixNanos, unixNanos - int64(after)
}

func (g *Guard) isStepped(offset int64) bool {
	baseline := g.baseline.Load()
	return baseline != 0 && time.Duration(offset-baseline).Abs() > MaxStep
}

func (g *Guard) setBaseline(baseline int64) {
	g.baseline.Store(baseline)
	g.saveBaseline(baseline)
}

func (g *Guard) saveBaseline(baseline int64) {
	if g.config.SaveBaseline != nil && time.Duration(baseline-g.savedBaseline).Abs() > saveThreshold {
		g.savedBaseline = baseline
		g.config.SaveBaseline(baseline)
	}
}

func (g *Guard) setState(state State, offset int64) {
	if state == g.state {
		return
	}
	const remedy = "; this node stamps no entries until the clock is corrected or an operator confirms it"
	switch state {
	case StateStepped:
		stepDetectedStep.Record()
		g.config.Logger.Error("the wall clock has stepped"+remedy, "step", time.Duration(offset-g.baseline.Load()), "limit", MaxStep)
	case StateDisagreeing:
		disagreementDetectedStep.Record()
		g.config.Logger.Error("the wall clock disagrees with most peers"+remedy, "limit", MaxSkew)
	default:
		if g.state != StateUnverified {
			trustRestoredStep.Record()
		}
		g.config.Logger.Info("the wall clock is trusted")
	}
	g.state = state
}
