package checkpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// minCheckpointInterval bounds the share of the apply loop that proof requests can spend on signatures.
	minCheckpointInterval = 4 * time.Millisecond
	// logInterval separates the logged checkpoints of a growing tree. The next Advance follows it at 2 s.
	logInterval = 1750 * time.Millisecond
	// Each replica of the node beyond unpacedReplicaCount adds pausePerReplica to that, up to maxLogPause.
	// A round wakes every voter for a signature, and costs as much as two entries.
	unpacedReplicaCount = 16
	pausePerReplica     = 100 * time.Millisecond
	maxLogPause         = 5 * time.Second
	// checkpointTimeout ends a round whose signers have left, or have archived its leaves.
	checkpointTimeout = time.Second
)

var stepSignCheckpoint = probe.NewStep("partition.sign_checkpoint")

// signatureRound collects the signatures of a majority of signers on text.
type signatureRound struct {
	text    string
	signers *certifiedMembership
	// lines is indexed like signers.Members.
	lines               []string
	beginTime, sendTime time.Duration
	// addedNodes are in a membership's text and not among its signers, so no signature shows when their keys change.
	addedNodes []group.NodeID
	// finish receives the signed note.
	finish func(signedNote string)
}

// CollectorConfig holds the dependencies of a Collector.
type CollectorConfig struct {
	Loop loop.Loop
	// ResendInterval is the period of Tick.
	ResendInterval time.Duration
	// Propose queues item for the log. With ProposeDeferred, it may wait for other items.
	Propose, ProposeDeferred func(item *corepb.Item)
	// CountReplicas counts the replicas of the node.
	CountReplicas func() int
	// OnRound precedes the requests of each round, which needs calls of Tick.
	OnRound func()
	// OnLateRound follows each Tick at which a proof has waited for ResendInterval.
	OnLateRound func()
	// IsRequested reports whether a proof waits for a checkpoint.
	IsRequested func() bool
	// OnCheckpoint follows each new checkpoint.
	OnCheckpoint func()
	// OnCertified reports that the log holds a certified membership of the argument of PrepareVoters.
	OnCertified func(voters []group.NodeID)
}

// Collector gathers a majority's signatures for one leader in one term. Its methods run on the apply loop.
type Collector struct {
	config   CollectorConfig
	verifier *Verifier
	// treeSize and root describe the last released entry.
	treeSize  uint64
	root      []byte
	isStopped bool

	// The rounds are nil unless they are in progress.
	checkpointRound, membershipRound *signatureRound
	// nextCheckpointTime is the earliest time of the next checkpoint round.
	nextCheckpointTime time.Duration
	isTimerArmed       bool
	// isLogDue is true if the next checkpoint is to be logged.
	isLogDue bool
	// advancedSize is treeSize at the last Advance. nextLogTime is when a growing tree is logged again.
	advancedSize uint64
	nextLogTime  time.Duration
	// pauseEndTime is the same for a tree that has stopped growing.
	pauseEndTime time.Duration
	// loggedSize and loggedMembership are what this leader has found in the log or proposed last.
	loggedSize       uint64
	loggedMembership string
	// nextVoters is the change that PrepareVoters has asked about since the last Advance, or nil.
	nextVoters []group.NodeID
}

// NewCollector begins at the logged checkpoint.
func NewCollector(verifier *Verifier, config CollectorConfig) *Collector {
	logged := verifier.readLoggedCheckpoint()
	verifier.adoptCheckpoint(logged)
	return &Collector{config: config, verifier: verifier, loggedSize: logged.TreeSize}
}

// Stop ends the term.
func (c *Collector) Stop() { c.isStopped = true }

// Release takes the audit tree after a released entry.
func (c *Collector) Release(treeSize uint64, root []byte) {
	c.treeSize, c.root = treeSize, root
	c.SignIfRequested()
}

// PrepareVoters works toward a certified membership of nextVoters, until the next Advance.
func (c *Collector) PrepareVoters(nextVoters []group.NodeID) {
	c.nextVoters = nextVoters
	c.certifyVoters()
}

// beginRound stores the round in slot until it finishes.
func (c *Collector) beginRound(slot **signatureRound, text string, signers *certifiedMembership, finish func(signedNote string)) {
	round := &signatureRound{text: text, signers: signers, lines: make([]string, len(signers.Members)), finish: func(signedNote string) {
		*slot = nil
		finish(signedNote)
	}}
	*slot, round.beginTime = round, c.config.Loop.GetElapsed()
	c.config.OnRound()
	c.requestSignatures(round)
	for _, signer := range c.verifier.config.Signer.ListKeys() {
		if signers.GetVerifierKey(c.verifier.config.NodeID) == signer.GetVerifierKey() {
			round.addSignature(c.verifier.config.NodeID, signer.Sign(text))
			return
		}
	}
}

func (c *Collector) requestSignatures(round *signatureRound) {
	round.sendTime = c.config.Loop.GetElapsed()
	for index, member := range round.signers.Members {
		if round.lines[index] == "" && member.Node != c.verifier.config.NodeID {
			c.verifier.requestSignature(member.Node, round.text)
		}
	}
	for _, node := range round.addedNodes {
		c.verifier.requestSignature(node, "")
	}
}

func (r *signatureRound) addSignature(node group.NodeID, line string) {
	// Two members with one key, which earlier releases could certify, count once.
	if slices.Contains(r.lines, line) {
		return
	}
	r.lines[slices.IndexFunc(r.signers.Members, func(member audit.Member) bool { return member.Node == node })] = line
	lines := slices.DeleteFunc(slices.Clone(r.lines), func(line string) bool { return line == "" })
	if len(lines) >= r.signers.GetMajority() {
		r.finish(audit.JoinNote(r.text, lines...))
	}
}

// ReceiveSignature takes a reply to a request.
func (c *Collector) ReceiveSignature(from group.NodeID, reply *corepb.SignatureReply) {
	for _, round := range []*signatureRound{c.checkpointRound, c.membershipRound} {
		if round != nil && round.text == reply.Text && round.signers.IsValidSignature(from, round.text, reply.SignatureLine) {
			round.addSignature(from, reply.SignatureLine)
		}
	}
}

// Tick repeats requests. It reports whether there is work for another tick.
func (c *Collector) Tick() (isBusy bool) {
	for _, round := range []*signatureRound{c.checkpointRound, c.membershipRound} {
		if round != nil && c.config.Loop.GetElapsed()-round.sendTime >= c.config.ResendInterval {
			if c.requestSignatures(round); c.config.IsRequested() {
				c.config.OnLateRound()
			}
		}
		isBusy = isBusy || round != nil
	}
	return isBusy
}

// Advance runs periodically. It signs the released tree, and logs that checkpoint if mayLog is set.
// While the tree keeps growing, it does so once in logInterval.
func (c *Collector) Advance(mayLog bool) {
	c.certifyVoters()
	c.nextVoters = nil
	if c.checkpointRound != nil && c.config.Loop.GetElapsed()-c.checkpointRound.beginTime > checkpointTimeout {
		c.checkpointRound = nil
	}
	isGrowing := c.treeSize > c.advancedSize
	c.advancedSize = c.treeSize
	if now := c.config.Loop.GetElapsed(); now < c.pauseEndTime || isGrowing && now < c.nextLogTime {
		c.SignIfRequested()
		return
	}
	c.isLogDue = c.treeSize > c.loggedSize && mayLog
	if c.verifier.checkpoint.TreeSize >= c.treeSize {
		c.logCheckpointIfDue()
	} else {
		c.signCheckpoint()
	}
}

// signCheckpoint begins a round for the confirmed tree, unless one is in progress.
func (c *Collector) signCheckpoint() {
	treeSize := c.treeSize
	if c.checkpointRound != nil || treeSize <= c.verifier.checkpoint.TreeSize {
		return
	}
	signers, _ := c.verifier.findClosestMembership(c.verifier.config.GetVoters())
	if signers == nil {
		return
	}
	c.nextCheckpointTime = c.config.Loop.GetElapsed() + minCheckpointInterval
	checkpoint := audit.Checkpoint{Origin: c.verifier.getOrigin(), TreeSize: treeSize, Root: audit.Hash(c.root)}
	c.beginRound(&c.checkpointRound, checkpoint.Format(), signers, func(signedNote string) {
		stepSignCheckpoint.Record()
		c.verifier.adoptCheckpoint(Signed{treeSize, signedNote, signers})
		c.logCheckpointIfDue()
		c.config.OnCheckpoint()
	})
}

func (c *Collector) logCheckpointIfDue() {
	if checkpoint := c.verifier.checkpoint; c.isLogDue {
		c.isLogDue, c.loggedSize = false, checkpoint.TreeSize
		pause := min(time.Duration(max(c.config.CountReplicas()-unpacedReplicaCount, 0))*pausePerReplica, maxLogPause)
		c.pauseEndTime = c.config.Loop.GetElapsed() + pause
		c.nextLogTime = c.pauseEndTime + logInterval
		signed := &corepb.SignedNote{Note: checkpoint.Note, MembershipHash: checkpoint.membership.hash[:]}
		c.config.ProposeDeferred(makeNoteItem(signed))
	}
}

func makeNoteItem(signed *corepb.SignedNote) *corepb.Item {
	return &corepb.Item{Operation: &corepb.Item_SignedNote{SignedNote: signed}}
}

// SignIfRequested begins a round as soon as minCheckpointInterval permits it.
func (c *Collector) SignIfRequested() {
	if !c.config.IsRequested() || c.isTimerArmed {
		return
	}
	delay := c.nextCheckpointTime - c.config.Loop.GetElapsed()
	if delay <= 0 {
		c.signCheckpoint()
		return
	}
	c.isTimerArmed = true
	c.config.Loop.PostAfter(delay, func() {
		if c.isTimerArmed = false; !c.isStopped {
			c.SignIfRequested()
		}
	})
}

// certifyVoters has the current membership sign its successor, if the voters or their keys have changed or are about to.
func (c *Collector) certifyVoters() {
	nodes := c.verifier.config.GetVoters()
	parent, difference := c.verifier.findClosestMembership(nodes)
	if difference == 0 && c.nextVoters != nil {
		nodes = c.nextVoters
		if _, difference = c.verifier.findClosestMembership(nodes); difference == 0 {
			c.config.OnCertified(nodes)
		}
	}
	if difference == 0 || len(nodes) == 0 {
		c.membershipRound = nil
		return
	}
	membership := audit.Membership{Authority: parent.Authority, Partition: parent.Partition, Parent: parent.hash}
	for _, node := range nodes {
		key := cmp.Or(c.verifier.getUsableKey(node), parent.GetVerifierKey(node))
		if key == "" {
			c.verifier.requestSignature(node, "")
			return
		}
		membership.Members = append(membership.Members, audit.Member{Node: node, VerifierKey: key})
	}
	if membership.HasRepeatedKey() {
		c.membershipRound = nil
		return
	}
	if text := membership.Format(); text != c.loggedMembership && (c.membershipRound == nil || c.membershipRound.text != text) {
		c.beginRound(&c.membershipRound, text, parent, func(signedNote string) {
			c.loggedMembership = text
			c.config.Propose(makeNoteItem(&corepb.SignedNote{Note: signedNote, IsMembership: true}))
		})
		if c.membershipRound != nil {
			c.membershipRound.addedNodes = slices.DeleteFunc(slices.Clone(nodes), func(node group.NodeID) bool { return parent.GetVerifierKey(node) != "" })
		}
	}
}
