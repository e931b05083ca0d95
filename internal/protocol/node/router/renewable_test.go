package router

import (
	"testing"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func newRenewableCommand() *wire.Request {
	request := newCommand()
	request.HasRenewableId = true
	return request
}

func TestRefusalOfARenewableCommandAwaitsItsEarlierAttempt(t *testing.T) {
	f := newRouterFixture(t, 2)
	f.send(newRenewableCommand())
	f.setLeader(3)
	f.nodes[3].answer(wire.Code_CODE_UNAVAILABLE)
	f.nodes[2].answer(wire.Code_CODE_NOT_LEADER)
	f.nodes[3].answer(wire.Code_CODE_UNAVAILABLE)
	f.requireAnswer(wire.Code_CODE_UNAVAILABLE)
}

func TestRenewableCommandIsNotForwardedJustBeforeItsTimeout(t *testing.T) {
	f := newRouterFixture(t, 0)
	f.send(newRenewableCommand())
	f.scheduler.RunFor(holdTimeout - 100*time.Millisecond)
	f.setLeader(2)
	f.requireAnswer(wire.Code_CODE_UNAVAILABLE)
}
