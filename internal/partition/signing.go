package partition

// The leader collects a majority's signatures on checkpoints and memberships.
// No command waits for that.

import (
	"cmp"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/probe"
)

const (
	// minCheckpointInterval bounds the share of the apply loop that proof requests can spend on signatures.
	minCheckpointInterval = 4 * time.Millisecond
	// checkpointTimeout ends a round whose signers have left, or have archived its leaves.
	checkpointTimeout = time.Second
)

var (
	stepSignCheckpoint = probe.NewStep("partition.sign_checkpoint")
)

// signatureRound collects the signatures of a majority of signers on text.
type signatureRound struct {
	text    string
	signers *certifiedMembership
	// lines is indexed like signers.Members.
	lines               []string
	beginTime, sendTime time.Duration
	// finish receives the signed note.
	finish func(signedNote string)
}

type signingState struct {
	// The rounds are nil unless they are in progress.
	checkpointRound, membershipRound *signatureRound
	// nextCheckpointTime is the earliest time of the next checkpoint round.
	nextCheckpointTime time.Duration
	isTimerArmed       bool
	// isLogDue is true if the next checkpoint is to be logged.
	isLogDue bool
	// loggedSize and loggedMembership are what this leader has found in the log or proposed last.
	loggedSize       uint64
	loggedMembership string
	// nextVoters is the change that MayChangeVoters has asked about since the last idle tick, or nil.
	nextVoters   []group.NodeID
	proofWaiters []proofWaiter
}

func (l *leader) openSigning() {
	logged := l.readLoggedCheckpoint()
	l.notary.adoptCheckpoint(logged)
	l.signing.loggedSize = logged.treeSize
}

// beginRound stores the round in slot until it finishes.
func (l *leader) beginRound(slot **signatureRound, text string, signers *certifiedMembership, finish func(signedNote string)) {
	round := &signatureRound{text: text, signers: signers, lines: make([]string, len(signers.Members)), finish: func(signedNote string) {
		*slot = nil
		finish(signedNote)
	}}
	*slot, round.beginTime = round, l.loop.GetElapsed()
	l.armBusyTick()
	l.config.Replica.AnnounceCommit() // A follower signs only what it knows to be committed.
	l.requestSignatures(round)
	if signers.GetVerifierKey(l.config.NodeID) == l.config.Signer.GetVerifierKey() {
		round.addSignature(l.config.NodeID, l.config.Signer.Sign(text))
	}
}

func (l *leader) requestSignatures(round *signatureRound) {
	round.sendTime = l.loop.GetElapsed()
	for index, member := range round.signers.Members {
		if round.lines[index] == "" && member.Node != l.config.NodeID {
			l.requestSignature(member.Node, round.text)
		}
	}
}

func (r *signatureRound) addSignature(node group.NodeID, line string) {
	r.lines[slices.IndexFunc(r.signers.Members, func(member audit.Member) bool { return member.Node == node })] = line
	lines := slices.DeleteFunc(slices.Clone(r.lines), func(line string) bool { return line == "" })
	if len(lines) >= r.signers.GetMajority() {
		r.finish(audit.JoinNote(r.text, lines...))
	}
}

func (l *leader) receiveSignature(from group.NodeID, reply *corepb.SignatureReply) {
	for _, round := range []*signatureRound{l.signing.checkpointRound, l.signing.membershipRound} {
		if round != nil && round.text == reply.Text && round.signers.IsValidSignature(from, round.text, reply.SignatureLine) {
			round.addSignature(from, reply.SignatureLine)
		}
	}
}

// tickSigning repeats requests. It reports whether there is work for another tick.
func (l *leader) tickSigning() (isBusy bool) {
	for _, round := range []*signatureRound{l.signing.checkpointRound, l.signing.membershipRound} {
		if round != nil && l.loop.GetElapsed()-round.sendTime >= busyTickInterval {
			l.requestSignatures(round)
		}
		isBusy = isBusy || round != nil
	}
	return isBusy
}

// advanceSigning runs on each idle tick.
func (l *leader) advanceSigning() {
	if l.isStopped() || l.status.HandingOver {
		return
	}
	s := &l.signing
	s.proofWaiters = slices.DeleteFunc(s.proofWaiters, func(waiter proofWaiter) bool { return waiter.IsAnswered() })
	l.certifyVoters()
	s.nextVoters = nil
	if s.checkpointRound != nil && l.loop.GetElapsed()-s.checkpointRound.beginTime > checkpointTimeout {
		s.checkpointRound = nil
	}
	s.isLogDue = l.released.TreeSize > s.loggedSize && l.getUnavailableReason() == ""
	if l.notary.checkpoint.treeSize >= l.released.TreeSize {
		l.logCheckpointIfDue()
	} else {
		l.signCheckpoint()
	}
}

// signCheckpoint begins a round for the confirmed tree, unless one is in progress.
func (l *leader) signCheckpoint() {
	s, tree := &l.signing, l.released
	if s.checkpointRound != nil || tree.TreeSize <= l.notary.checkpoint.treeSize {
		return
	}
	signers, _ := l.findClosestMembership(l.status.Voters)
	if signers == nil {
		return
	}
	s.nextCheckpointTime = l.loop.GetElapsed() + minCheckpointInterval
	checkpoint := audit.Checkpoint{Origin: l.getOrigin(), TreeSize: tree.TreeSize, Root: audit.Hash(tree.AuditRoot)}
	l.beginRound(&s.checkpointRound, checkpoint.Format(), signers, func(signedNote string) {
		stepSignCheckpoint.Record()
		l.notary.adoptCheckpoint(signedCheckpoint{tree.TreeSize, signedNote, signers})
		l.logCheckpointIfDue()
		l.serveWaitingProofs()
	})
}

func (l *leader) logCheckpointIfDue() {
	if s, checkpoint := &l.signing, l.notary.checkpoint; s.isLogDue {
		s.isLogDue, s.loggedSize = false, checkpoint.treeSize
		l.logNote(&corepb.SignedNote{Note: checkpoint.signedNote, MembershipHash: checkpoint.membership.hash[:]})
	}
}

func (l *leader) logNote(signed *corepb.SignedNote) {
	l.addInternalItem(&corepb.Item{Operation: &corepb.Item_SignedNote{SignedNote: signed}})
}

// signForWaitingProofs begins a round as soon as minCheckpointInterval permits it.
func (l *leader) signForWaitingProofs() {
	s := &l.signing
	if len(s.proofWaiters) == 0 || s.isTimerArmed {
		return
	}
	delay := s.nextCheckpointTime - l.loop.GetElapsed()
	if delay <= 0 {
		l.signCheckpoint()
		return
	}
	s.isTimerArmed = true
	l.loop.PostAfter(delay, func() {
		if s.isTimerArmed = false; !l.isStopped() {
			l.signForWaitingProofs()
		}
	})
}

// certifyVoters has the current membership sign its successor, if the voters or their keys have changed or are about to.
func (l *leader) certifyVoters() {
	s, nodes := &l.signing, l.status.Voters
	parent, difference := l.findClosestMembership(nodes)
	if difference == 0 && s.nextVoters != nil {
		nodes = s.nextVoters
		if _, difference = l.findClosestMembership(nodes); difference == 0 {
			l.certifiedVoters.Store(&nodes)
		}
	}
	if difference == 0 || len(nodes) == 0 {
		s.membershipRound = nil
		return
	}
	membership := audit.Membership{Authority: parent.Authority, Partition: parent.Partition, Parent: parent.hash}
	for _, node := range nodes {
		key := cmp.Or(l.notary.heardKeys[node], parent.GetVerifierKey(node))
		if key == "" {
			l.requestSignature(node, "")
			return
		}
		membership.Members = append(membership.Members, audit.Member{Node: node, VerifierKey: key})
	}
	if text := membership.Format(); text != s.loggedMembership && (s.membershipRound == nil || s.membershipRound.text != text) {
		l.beginRound(&s.membershipRound, text, parent, func(signedNote string) {
			s.loggedMembership = text
			l.logNote(&corepb.SignedNote{Note: signedNote, IsMembership: true})
		})
	}
}

// MayChangeVoters reports whether the log holds a certified membership of nextVoters,
// which are in ascending order, and otherwise works toward one. A leader calls it
// until it returns true before it changes the voters, since a node that has left
// can no longer sign for its successor. It is safe for concurrent use.
func (p *Partition) MayChangeVoters(nextVoters []group.NodeID) bool {
	if certified := p.certifiedVoters.Load(); certified != nil && slices.Equal(*certified, nextVoters) {
		return true
	}
	nextVoters = slices.Clone(nextVoters)
	p.loop.Post(func() {
		if p.leader != nil {
			p.leader.signing.nextVoters = nextVoters
			p.leader.certifyVoters()
		}
	})
	return p.config.Signer == nil
}
