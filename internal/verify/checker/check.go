package checker

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/client"
)

// maxViolationsPerCheck bounds the violations that a Report lists for one check.
const maxViolationsPerCheck = 5

// The names of the checks.
const (
	CheckReceipts     = "receipts"
	CheckSingleRun    = "single-run"
	CheckNotExecuted  = "not-executed"
	CheckPayouts      = "payouts"
	CheckAtomicity    = "atomicity"
	CheckStrongReads  = "strong-reads"
	CheckSessionReads = "session-reads"
	CheckProofs       = "proofs"
	CheckRoots        = "roots"
	CheckMinority     = "minority"
	CheckModel        = "model"
	CheckRecovery     = "recovery"
)

// Violation is one broken guarantee.
type Violation struct {
	Check   string `json:"check"`
	Message string `json:"message"`
}

// CheckResult is the outcome of one check.
type CheckResult struct {
	Name string
	// Subject says what SubjectCount counts.
	Subject        string
	SubjectCount   int
	ViolationCount int
	// Messages describe the first violations.
	Messages []string
}

func (r *CheckResult) addViolation(format string, arguments ...any) {
	if r.ViolationCount++; r.ViolationCount <= maxViolationsPerCheck {
		r.Messages = append(r.Messages, fmt.Sprintf(format, arguments...))
	}
}

// Report holds the result of every check.
type Report []*CheckResult

// GetFailedChecks returns the names of the checks with a violation.
func (r Report) GetFailedChecks() (names []string) {
	for _, result := range r {
		if result.ViolationCount > 0 {
			names = append(names, result.Name)
		}
	}
	return names
}

// claimKey identifies a claim.
type claimKey struct {
	MemberID string `json:"member_id"`
	ClaimID  string `json:"claim_id"`
}

func parseClaimKey(request json.RawMessage) (key claimKey) {
	_ = json.Unmarshal(request, &key) // A malformed request gives the zero key, which names no claim.
	return key
}

// command is every attempt under one ID, in the order of their ends.
type command struct {
	attempts []*Attempt
	// acknowledgement is the first attempt with a receipt; nil if there is none.
	acknowledgement *Attempt
	mayHaveExecuted bool
	// wasSeen is set if a read showed the command's claim.
	wasSeen   bool
	callCount int
}

func (c *command) getID() client.CommandID { return c.attempts[0].CommandID }

// isCommitted reports whether a receipt or a read shows that the handler accepted the command.
func (c *command) isCommitted() bool {
	return c.wasSeen || (c.acknowledgement != nil && c.acknowledgement.Rejection == "")
}

// index is a History, arranged for the checks.
type index struct {
	*History
	commands     []*command
	commandsByID map[client.CommandID]*command
	claims       map[claimKey]*command
	registers    []*registerHistory
}

// Check checks history against every guarantee.
func Check(history *History) Report {
	x := buildIndex(history)
	var report Report
	for _, check := range []struct {
		name, subject string
		run           func(*CheckResult)
	}{
		{CheckReceipts, "acknowledged commands", x.checkReceipts},
		{CheckSingleRun, "repeated receipts", x.checkSingleRun},
		{CheckNotExecuted, "refused commands", x.checkNotExecuted},
		{CheckPayouts, "gateway calls", x.checkPayouts},
		{CheckAtomicity, "claims read on both halves", x.checkAtomicity},
		{CheckStrongReads, "strong reads", x.checkStrongReads},
		{CheckSessionReads, "session reads", x.checkSessionReads},
		{CheckProofs, "proofs", x.checkProofs},
		{CheckRoots, "replica roots", x.checkRoots},
		{CheckMinority, "writes to a minority", x.checkMinorityWrites},
		{CheckModel, "attempts", x.checkErrorCodes},
		{CheckSends, "sent commands", x.checkSends},
		{CheckCalls, "orders", x.checkModuleCalls},
		{CheckFeed, "records of the change feed", x.checkFeed},
		{CheckReference, "reads of reference tables", x.checkReferenceTables},
		{CheckJobs, "visits of jobs", x.checkJobs},
		{CheckExpiry, "expired rows", x.checkExpiry},
		{CheckRestore, "restores", x.checkRestores},
		{CheckRecovery, "faults", x.checkCompletion},
	} {
		if check.name == CheckSends && !history.Header.HasSends || check.name == CheckRestore && !x.hasRestore() ||
			check.name == CheckFeed && !history.Header.HasFeed ||
			check.name == CheckJobs && !history.Header.HasJobs || check.name == CheckExpiry && !history.Header.HasExpiry ||
			check.name == CheckCalls && !history.Header.HasModuleCalls ||
			check.name == CheckReference && !history.Header.HasReferenceTables {
			continue
		}
		result := &CheckResult{Name: check.name, Subject: check.subject}
		for _, finding := range history.Findings {
			if finding.Check == check.name {
				result.addViolation("%s", finding.Message)
			}
		}
		check.run(result)
		report = append(report, result)
	}
	return report
}

func buildIndex(history *History) *index {
	x := &index{History: history, commandsByID: map[client.CommandID]*command{}, claims: map[claimKey]*command{}}
	attempts := slices.Clone(history.Attempts)
	slices.SortStableFunc(attempts, func(a, b *Attempt) int { return cmp.Compare(a.End, b.End) })
	for _, attempt := range attempts {
		if attempt.isRead() {
			continue
		}
		current := x.commandsByID[attempt.CommandID]
		if current == nil {
			current = &command{}
			x.commandsByID[attempt.CommandID], x.commands = current, append(x.commands, current)
			if attempt.Handler == handlerSubmitClaim {
				x.claims[parseClaimKey(attempt.Request)] = current
			}
		}
		current.attempts = append(current.attempts, attempt)
		current.mayHaveExecuted = current.mayHaveExecuted || attempt.mayHaveExecuted()
		if attempt.Code == "" && current.acknowledgement == nil {
			current.acknowledgement = attempt
		}
	}
	x.indexRegisters(attempts)
	for _, attempt := range attempts {
		if attempt.Handler == handlerGetClaim && attempt.Code == "" && attempt.Rejection == "" {
			if claim := x.claims[parseClaimKey(attempt.Request)]; claim != nil {
				claim.wasSeen = true
			}
		}
	}
	for _, call := range history.Calls {
		if claim := x.claims[parseClaimKey(call.Body)]; claim != nil {
			claim.callCount++
		}
	}
	return x
}

// checkReceipts checks that every receipt outlived the faults. Within
// the dedup retention, too_old after a receipt means a lost command.
func (x *index) checkReceipts(result *CheckResult) {
	type leafPosition struct {
		partition int
		leafIndex uint64
	}
	leafOwners := map[leafPosition]client.CommandID{}
	for _, current := range x.commands {
		first := current.acknowledgement
		if first == nil {
			continue
		}
		result.SubjectCount++
		if first.Receipt.CommandID != current.getID() || first.Receipt.LeafIndex >= first.Receipt.TreeSize {
			result.addViolation("command %s has the receipt %+v, expected its own ID and a leaf inside the tree", current.getID(), first.Receipt)
		}
		position := leafPosition{first.Receipt.Partition, first.Receipt.LeafIndex}
		if owner, isTaken := leafOwners[position]; isTaken {
			result.addViolation("commands %s and %s both have leaf %d of partition %d", owner, current.getID(), position.leafIndex, position.partition)
		}
		leafOwners[position] = current.getID()
		if slices.ContainsFunc(current.attempts, func(attempt *Attempt) bool { return attempt.Code == client.CodeTooOld && !x.mayHaveExpired(attempt) }) {
			result.addViolation("command %s got both a receipt, at %s, and too_old", current.getID(), first.End)
		}
	}
	for _, register := range x.registers {
		for _, write := range register.writes {
			if write.acknowledgement != nil && len(register.finalBits) > 0 && !register.isInFinalState(write) {
				result.addViolation("command %s was acknowledged at %s, but the final state of register %d lacks it", write.getID(), write.acknowledgement.End, register.number)
			}
		}
	}
}

// mayHaveExpired reports whether the attempt's ID had outlived the dedup retention on some permitted clock.
func (x *index) mayHaveExpired(attempt *Attempt) bool {
	return x.Header.DedupRetention != 0 && x.Header.StartTime.Add(attempt.End).Sub(attempt.getIDTime()) > x.Header.DedupRetention-maxClockLead
}

// mayBeFenced reports whether a cold start explains too_old for the attempt's ID.
func (x *index) mayBeFenced(attempt *Attempt) bool {
	return x.Header.LatestFence == nil || !attempt.getIDTime().After(*x.Header.LatestFence)
}

// checkSingleRun checks that retries repeat the first answer. Each claim ID has
// one command ID, so duplicate_claim shows a second run even if the first got no receipt.
func (x *index) checkSingleRun(result *CheckResult) {
	for _, current := range x.commands {
		first := current.acknowledgement
		for _, attempt := range current.attempts {
			if attempt.Rejection == "duplicate_claim" {
				result.addViolation("command %s was rejected as a duplicate of its own claim at %s", current.getID(), attempt.End)
			}
			if attempt.Code != "" || attempt == first {
				continue
			}
			result.SubjectCount++
			switch {
			case attempt.Receipt != first.Receipt:
				result.addViolation("command %s got the receipt %+v and then %+v", current.getID(), first.Receipt, attempt.Receipt)
			case attempt.Rejection != first.Rejection || !bytes.Equal(attempt.Result, first.Result):
				result.addViolation("command %s got the result %s%s and then %s%s", current.getID(), first.Result, first.Rejection, attempt.Result, attempt.Rejection)
			case attempt.Start > first.End && !attempt.IsReplayed:
				result.addViolation("command %s was sent again at %s, after its receipt, and the answer is not marked as replayed", current.getID(), attempt.Start)
			}
		}
	}
}

func (x *index) checkNotExecuted(result *CheckResult) {
	x.checkLeafOrder(result)
	for _, current := range x.commands {
		if current.mayHaveExecuted {
			continue
		}
		result.SubjectCount++
		if last := current.attempts[len(current.attempts)-1]; current.wasSeen || current.callCount > 0 {
			result.addViolation("command %s was only refused, last at %s with %s (%s), but it ran: seen by a read %t, %d gateway calls",
				current.getID(), last.End, last.Code, last.Message, current.wasSeen, current.callCount)
		}
	}
}

func (x *index) checkMinorityWrites(result *CheckResult) {
	for _, attempt := range x.Attempts {
		if !attempt.IsToMinority {
			continue
		}
		result.SubjectCount++
		switch latency := attempt.End - attempt.Start; {
		case attempt.Code == "":
			result.addViolation("%s acknowledged command %s at %s while it was in a minority", attempt.Node, attempt.CommandID, attempt.End)
		case attempt.Code == codeNoAnswer || latency > x.Header.RefusalTimeout:
			result.addViolation("%s was in a minority and ended command %s with %s after %s, expected an answer within %s",
				attempt.Node, attempt.CommandID, attempt.Code, latency, x.Header.RefusalTimeout)
		}
	}
}

// checkErrorCodes rejects the errors that no valid request within the fault model may get.
func (x *index) checkErrorCodes(result *CheckResult) {
	result.SubjectCount = len(x.Attempts)
	for _, attempt := range x.Attempts {
		isTooOld := attempt.Code == client.CodeTooOld && !attempt.isRead() && (x.mayHaveExpired(attempt) || x.mayBeFenced(attempt))
		if attempt.Code != "" && attempt.Code != codeNoAnswer && !isTooOld && !attempt.Code.IsRetryable() {
			result.addViolation("%s at node %q got %s at %s: %s", attempt.Handler, attempt.Node, attempt.Code, attempt.End, attempt.Message)
		}
		if attempt.Register != 0 && attempt.Rejection != "" && !attempt.isBeforeRegister() {
			result.addViolation("%s on register %d at node %q was rejected with %s at %s", attempt.Handler, attempt.Register, attempt.Node, attempt.Rejection, attempt.End)
		}
	}
}

func (x *index) checkCompletion(result *CheckResult) {
	result.SubjectCount = len(x.Faults)
	if !x.Header.IsComplete && len(x.Findings) == 0 {
		result.addViolation("the run ended before it recorded the final state")
	}
}
