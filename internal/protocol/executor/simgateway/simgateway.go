// Package simgateway connects executors to the gateway stub's bank in a simulation.
package simgateway

import (
	"errors"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

const defaultTransitDelay = 500 * time.Microsecond

var errNoResponse = errors.New("no response from the simulated gateway")

// Gateway implements executor.Client for any number of simulated nodes.
type Gateway struct {
	// Bank.Settings injects faults, and Log.Calls records every call.
	Bank *gatewaystub.Bank
	Log  *gatewaystub.MemoryLog
	// GetTransitDelay, if set, returns how long call takes to reach the bank.
	GetTransitDelay func(call executor.Call) time.Duration
	// InterceptCall, if set, may answer a call that has arrived in place of the bank.
	InterceptCall func(call executor.Call) *executor.Reply

	scheduler *simloop.Scheduler
}

// New returns a Gateway whose clock is the simulation's true time.
func New(scheduler *simloop.Scheduler) *Gateway {
	log := &gatewaystub.MemoryLog{}
	return &Gateway{Bank: gatewaystub.NewBank(log, scheduler.GetRandom()), Log: log, scheduler: scheduler}
}

// DefaultScope is the scope of a Gateway's own calls.
const DefaultScope = wire.ScopeUnknown + 1

// GetScope implements executor.Client.
func (*Gateway) GetScope(*config.Gateway) uint64 { return DefaultScope }

// ScopedClient calls a Gateway with a credential of its own. The bank keeps each credential's keys apart.
type ScopedClient struct {
	*Gateway
	// CredentialIndex is 0 for the Gateway's own credential. It may change between calls.
	CredentialIndex *uint64
}

// GetScope implements executor.Client.
func (c ScopedClient) GetScope(*config.Gateway) uint64 { return DefaultScope + *c.CredentialIndex }

// StartCall implements executor.Client. As over HTTP, a call still executes after its timeout.
func (g *Gateway) StartCall(call executor.Call, done func(executor.Reply)) {
	if call.ListQuery != "" {
		g.startListing(call, done)
		return
	}
	if call.ReceiveLines != nil {
		g.startBulkCall(call, done)
		return
	}
	deadline := g.scheduler.GetElapsed() + call.Timeout
	// scheduleTimeout reports whether a step of delay would end after deadline.
	scheduleTimeout := func(delay time.Duration) bool {
		remaining := deadline - g.scheduler.GetElapsed()
		if remaining >= 0 && delay > remaining {
			g.scheduler.Schedule(remaining, func() { done(executor.Reply{Err: errNoResponse}) })
		}
		return delay > remaining
	}
	delay := defaultTransitDelay
	if g.GetTransitDelay != nil {
		delay = g.GetTransitDelay(call)
	}
	isDelayed := scheduleTimeout(delay)
	g.scheduler.Schedule(delay, func() {
		if g.InterceptCall != nil && !isDelayed {
			if reply := g.InterceptCall(call); reply != nil {
				done(*reply)
				return
			}
		}
		pending := gatewaystub.ParseRequest(gatewaystub.Request{
			IsLookup: call.IsLookup, Key: call.Key, Body: call.Body, NotAfter: time.Unix(0, call.NotAfterUnixNanos),
			KeySpace: strings.Repeat("+", int(max(call.Scope, DefaultScope)-DefaultScope)),
		})
		g.Bank.BeginCall(pending, g.getTime())
		isTimedOut := scheduleTimeout(pending.Latency)
		g.scheduler.Schedule(pending.Latency, func() {
			response, err := g.Bank.FinishCall(pending, g.getTime())
			switch {
			case isTimedOut:
			case err != nil || response.Dropped:
				done(executor.Reply{Err: errNoResponse})
			default:
				done(executor.Reply{Status: response.Status, Replayed: response.Replayed, Body: response.Body})
			}
		})
	})
}

func (g *Gateway) getTime() time.Time { return time.Unix(0, g.scheduler.GetUnixNanos()) }
