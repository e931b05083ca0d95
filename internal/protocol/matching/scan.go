package matching

import (
	"cmp"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// maxPageRetryCount lets a scan outlast a change of leader. The release checks that the epochs are the same.
const maxPageRetryCount = 20

// outboxCursor is the next page of one outbox.
type outboxCursor struct {
	gateway   string
	partition int
	scan      *wire.MatchingScan
}

// clusterScan reads its outboxes in turns of one page. It keeps its cursors after an error, so another pass can continue it.
type clusterScan struct {
	queue []outboxCursor
	visit func(outboxCursor, *wire.MatchingPage)
	// isSatisfied, unless nil, ends the scan before its last page.
	isSatisfied func() bool
}

// scanOutbox visits every page of one outbox.
func (p *pass) scanOutbox(gateway string, partition int, kind wire.MatchingScanKind, visit func(*wire.MatchingPage), done func(error)) {
	p.runScan(&clusterScan{
		queue: []outboxCursor{{gateway, partition, &wire.MatchingScan{Kind: kind}}},
		visit: func(_ outboxCursor, page *wire.MatchingPage) { visit(page) },
	}, done)
}

// createPartitionScan returns a scan of a kind whose pages do not depend on the gateway.
func (p *pass) createPartitionScan(scan *wire.MatchingScan, visit func(*wire.MatchingPage)) *clusterScan {
	created := &clusterScan{visit: func(_ outboxCursor, page *wire.MatchingPage) { visit(page) }}
	for partition := range p.holds {
		created.queue = append(created.queue, outboxCursor{p.gateway.Name, partition, scan})
	}
	return created
}

// createIntentScan returns a scan of every gateway's intents. It omits those that an outbox gets after its first page.
func (p *pass) createIntentScan(omitsPending bool, visit func(outboxCursor, *wire.ScannedIntent)) *clusterScan {
	created := &clusterScan{visit: func(outbox outboxCursor, page *wire.MatchingPage) {
		for _, intent := range page.Intents {
			visit(outbox, intent)
		}
	}}
	scan := &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS, OmitsPending: omitsPending}
	for partition := range p.holds {
		for index := range p.ClusterConfig.Gateways {
			created.queue = append(created.queue, outboxCursor{p.ClusterConfig.Gateways[index].Name, partition, scan})
		}
	}
	return created
}

// runScan reads the remaining pages of s, maxConcurrency at a time.
func (p *pass) runScan(s *clusterScan, done func(error)) {
	var firstErr error
	workerCount := max(min(len(s.queue), maxConcurrency), 1)
	var readNext func()
	readNext = func() {
		if s.isSatisfied != nil && s.isSatisfied() {
			s.queue = nil
		}
		if len(s.queue) > 0 {
			firstErr = cmp.Or(firstErr, p.checkContinuation())
		}
		if len(s.queue) == 0 || firstErr != nil {
			if workerCount--; workerCount == 0 {
				done(firstErr)
			}
			return
		}
		outbox := s.queue[0]
		s.queue = s.queue[1:]
		p.readPage(outbox, 0, func(page *wire.MatchingPage, err error) {
			if err != nil {
				firstErr, s.queue = cmp.Or(firstErr, err), append(s.queue, outbox)
			} else if s.visit(outbox, page); len(page.NextCursor) > 0 {
				outbox.scan = outbox.scan.CloneVT()
				outbox.scan.Cursor, outbox.scan.LastSequence = page.NextCursor, cmp.Or(outbox.scan.LastSequence, page.LastSequence)
				s.queue = append(s.queue, outbox)
			}
			readNext()
		})
	}
	for range workerCount {
		readNext()
	}
}

func (p *pass) readPage(outbox outboxCursor, retryCount int, done func(*wire.MatchingPage, error)) {
	list := &wire.ListEffectsRequest{Gateway: outbox.gateway, Scan: outbox.scan.CloneVT()}
	request := &wire.Request{Group: uint32(outbox.partition), Operation: &wire.Request_ListEffects{ListEffects: list}}
	retryPage := func(err error) {
		if retryCount == maxPageRetryCount || p.checkContinuation() != nil {
			done(nil, err)
			return
		}
		p.Loop.PostAfter(tickPeriod, func() { p.readPage(outbox, retryCount+1, done) })
	}
	p.sendRequest(request, retryPage, func(response *wire.Response) {
		if page := response.GetEffects().GetPage(); page != nil {
			done(page, nil)
		} else {
			done(nil, fmt.Errorf("partition %d answered a scan without a page", outbox.partition))
		}
	})
}
