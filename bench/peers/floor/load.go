package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/verify/workload"
)

const (
	// connectionDelay lets the nodes finish dialling each other.
	connectionDelay = time.Second
	receiptTimeout  = 10 * time.Second
)

type loadCommand struct {
	layout
	Rate           int           `default:"25000" help:"Commands a second to offer."`
	Duration       time.Duration `default:"60s" help:"Measured time."`
	Warmup         time.Duration `default:"3s" help:"Unmeasured time before it."`
	ProviderSkew   float64       `default:"0.99" help:"Zipf exponent of the providers."`
	CrossPartition float64       `default:"0.08" help:"Share of commands that cross groups."`
}

// sample is one command. Its latency runs from its intended send time.
type sample struct {
	home, decider         int
	intendedTime, latency time.Duration
	receiptCount          int
}

func (c *loadCommand) Run(ctx context.Context) error {
	single, cross, err := c.measureLatencies(ctx)
	if err == nil {
		fmt.Printf("%d/s offered: single %s; cross %s\n", c.Rate, formatLatencies(single), formatLatencies(cross))
	}
	return err
}

func formatLatencies(latencies []time.Duration) string {
	if slices.Sort(latencies); len(latencies) == 0 {
		return "none"
	}
	getMillis := func(percent int) float64 { return latencies[len(latencies)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms", getMillis(50), getMillis(99))
}

// planSamples draws the groups of each command as quorate bench does.
func (c *loadCommand) planSamples() ([]sample, error) {
	parameters := workload.GetStandardParameters(rand.Uint64())
	parameters.ProviderSkew, parameters.CrossPartitionShare = c.ProviderSkew, c.CrossPartition
	fees, err := workload.LoadFeeSchedule()
	if err != nil {
		return nil, err
	}
	// The generator looks for the names r00, r01 and so on of each group.
	getGroup := func(entityID string) (number int, err error) {
		_, err = fmt.Sscanf(entityID, "r%d", &number)
		return number % c.Groups, err
	}
	generator, err := workload.NewGenerator(parameters, "floor", workload.Placement{PartitionCount: c.Groups, GetPartition: getGroup}, fees)
	if err != nil {
		return nil, err
	}
	var samples []sample
	meanInterval := float64(time.Second) / float64(c.Rate)
	for offset := time.Duration(0); offset < c.Warmup+c.Duration; offset += time.Duration(rand.ExpFloat64() * meanInterval) {
		operation := generator.GenerateOperation(len(samples))
		samples = append(samples, sample{home: operation.HomePartition, decider: operation.ProviderIndex % c.Groups, intendedTime: offset})
	}
	return samples, nil
}

// measureLatencies fails unless each command gets exactly one receipt.
func (c *loadCommand) measureLatencies(ctx context.Context) (single, cross []time.Duration, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	samples, err := c.planSamples()
	if err != nil {
		return nil, nil, err
	}
	links := map[int]*link{}
	for group := range c.Groups {
		if leader := c.getReplica(group, 0); links[leader] == nil {
			if links[leader], err = dialLink(ctx, c.Nodes[leader], clientNumber); err != nil {
				return nil, nil, err
			}
		}
	}
	startTime := time.Now().Add(connectionDelay)
	var receivers sync.WaitGroup
	for leader, l := range links {
		expectedCount := 0
		for _, s := range samples {
			if c.getReplica(s.home, 0) == leader {
				expectedCount++
			}
		}
		_ = l.connection.SetReadDeadline(startTime.Add(c.Warmup + c.Duration + receiptTimeout)) // Fails only after Close.
		receivers.Go(func() { receiveReceipts(l, samples, expectedCount, startTime) })
	}
	c.sendCommands(links, samples, startTime)
	receivers.Wait()
	for id, s := range samples {
		switch {
		case s.receiptCount != 1:
			return nil, nil, fmt.Errorf("command %d has %d receipts, expected 1", id, s.receiptCount)
		case s.intendedTime < c.Warmup:
		case s.home == s.decider:
			single = append(single, s.latency)
		default:
			cross = append(cross, s.latency)
		}
	}
	return single, cross, nil
}

func (c *loadCommand) sendCommands(links map[int]*link, samples []sample, startTime time.Time) {
	command, unflushed := make([]byte, commandBytes), map[*link]bool{}
	flushLinks := func() {
		for l := range unflushed {
			l.flushFrames()
		}
		clear(unflushed)
	}
	for id := range samples {
		s := &samples[id]
		if delay := s.intendedTime - time.Since(startTime); delay > 0 {
			flushLinks()
			time.Sleep(delay)
		}
		binary.LittleEndian.PutUint64(command, uint64(id))
		binary.LittleEndian.PutUint16(command[homeOffset:], uint16(s.home))
		binary.LittleEndian.PutUint16(command[deciderOffset:], uint16(s.decider))
		l := links[c.getReplica(s.home, 0)]
		l.sendFrame(frame{kindRequest, s.home, 0, command})
		unflushed[l] = true
	}
	flushLinks()
}

func receiveReceipts(l *link, samples []sample, expectedCount int, startTime time.Time) {
	var frames []frame
	for err := error(nil); err == nil && expectedCount > 0; expectedCount -= len(frames) {
		frames, err = l.readFrames(frames)
		elapsed := time.Since(startTime)
		for _, f := range frames {
			s := &samples[f.number]
			s.latency, s.receiptCount = elapsed-s.intendedTime, s.receiptCount+1
		}
	}
}
