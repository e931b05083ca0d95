package partition

// A home answers a transaction when its outcome arrives, one round trip before its own entry with that outcome is
// released. The answer depends on released entries only: the prepare of each participant, and the decision.
// If this leader fails, the decider resends the outcome to the next, which stores the same receipt.
//
// Until a participant has applied the outcome, its locks delay every read of the entities, and its holds the end of its feed.

import (
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
)

var stepAnswerEarly = probe.NewStep("partition.answer_before_logging_outcome")

// answerDecidedCommands takes a batch that agrees with this end of its channel, and that has been queued for the log.
func (l *leader) answerDecidedCommands(batch *corepb.ChannelBatch) {
	if !l.outcomes.HasAttemptWaiters() || l.machine.GetChannels().IsHalted() {
		return
	}
	completions, sender := l.machine.ListDecidedCompletions(batch)
	l.requests.ResetSessionToken() // Every batch of one sender has the same Summary.Position.
	for _, completion := range completions {
		stepAnswerEarly.Record()
		l.outcomes.AnswerAttemptWaiters(completion, &sender)
		l.outcomes.WakeBehindOutcome(completion.Attempt)
	}
}
