package ledger_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/feed"
	"github.com/nivara-health/quorate/internal/ledger"
)

const roundTrip = 20 * time.Millisecond

// remoteBackend delays each read and listing by latency.
type remoteBackend struct {
	blobstore.Backend
	latency      time.Duration
	requestCount atomic.Int64
}

func (b *remoteBackend) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	b.requestCount.Add(1)
	time.Sleep(b.latency)
	return b.Backend.ReadRange(ctx, name, offset, length)
}

func (b *remoteBackend) List(ctx context.Context, prefix string, isRecursive bool) ([]string, error) {
	b.requestCount.Add(1)
	time.Sleep(b.latency)
	return b.Backend.List(ctx, prefix, isRecursive)
}

// remotePartition has archived its whole feed in a remoteBackend.
type remotePartition struct {
	*testPartition
	backend *remoteBackend
	blocks  [][]byte
}

// runWithRemoteArchive calls test under a simulated clock, so that time counts sequential requests.
func runWithRemoteArchive(t *testing.T, segmentCount, commandsPerSegment int, test func(*remotePartition)) {
	synctest.Test(t, func(t *testing.T) {
		p := &remotePartition{testPartition: newPartitionWithFeed(t)}
		p.backend = &remoteBackend{Backend: blobstore.NewBucketBackend(memblob.OpenBucket(nil))}
		p.blobs = blobstore.NewWithBackend(p.backend, func() ([]blobstore.Key, error) { return []blobstore.Key{{}}, nil })
		p.archive = ledger.NewArchive(p.blobs)
		p.archive.KeepFeedStreams(t.Context())
		require.NoError(t, p.archive.Initialize(t.Context()))
		p.appendSegments(segmentCount, commandsPerSegment)
		p.backend.latency = roundTrip
		defer time.Sleep(time.Minute)
		test(p)
	})
}

func (p *remotePartition) appendSegments(segmentCount, commandsPerSegment int) {
	for range segmentCount {
		leafIndex := p.GetTree().GetSize()
		p.runCommands(commandsPerSegment)
		p.blocks = append(p.blocks, p.listLocalBlocks(leafIndex)...)
		p.archiveBacklog(0)
	}
}

func (p *remotePartition) countRequests(read func()) (roundTripCount, requestCount int) {
	start, startCount := time.Now(), p.backend.requestCount.Load()
	read()
	roundTripCount, requestCount = int(time.Since(start)/roundTrip), int(p.backend.requestCount.Load()-startCount)
	p.Logf("%d round trips, %d requests", roundTripCount, requestCount)
	return roundTripCount, requestCount
}

// fetchPage has a partition's request timeout. It requires the blocks from blockIndex on, and returns their count.
func (p *remotePartition) fetchPage(blockIndex int) (int, error) {
	ctx, cancel := context.WithTimeout(p.Context(), 1400*time.Millisecond)
	defer cancel()
	leafIndex := feed.GetHeader(p.blocks[blockIndex]).FirstLeafIndex
	blocks, err := p.archive.FetchChanges(ctx, 0, p.GetLineage().ListEpochs(), leafIndex)
	if err == nil {
		require.Equal(p, p.blocks[blockIndex:blockIndex+len(blocks)], blocks)
	}
	return len(blocks), err
}

func (p *remotePartition) readFeed(blockIndex, maxBlocksPerPage int) {
	for blockIndex < len(p.blocks) {
		blockCount, err := p.fetchPage(blockIndex)
		require.NoError(p, err)
		blockIndex += min(blockCount, maxBlocksPerPage)
	}
}

func TestFeedAndReplayOverlapTheirRequests(t *testing.T) {
	for segmentCount, commandsPerSegment := range map[int]int{300: 20, 40: 1500} {
		runWithRemoteArchive(t, segmentCount, commandsPerSegment, func(p *remotePartition) {
			for _, read := range []func(){
				func() { p.readFeed(0, len(p.blocks)) }, func() { p.readFeed(0, 1) }, func() {
					for _, err := range p.archive.ReadEntries(p.Context(), 0, 0, ledger.Position{}) {
						require.NoError(p, err)
					}
				},
			} {
				roundTripCount, requestCount := p.countRequests(read)
				if roundTripCount > requestCount/3 || requestCount > 3*segmentCount {
					p.Errorf("%d segments took %d requests in %d round trips", segmentCount, requestCount, roundTripCount)
				}
			}
		})
	}
}

func TestProofListsItsDirectoriesConcurrently(t *testing.T) {
	runWithRemoteArchive(t, 40, 1500, func(p *remotePartition) {
		roundTripCount, _ := p.countRequests(func() {
			_, err := p.proveLeaf(p.receipts[0].LeafIndex, p.receipts[38].TreeSize)
			require.NoError(p, err)
		})
		require.LessOrEqual(p, roundTripCount, 4)
	})
}

func TestReadAheadIsBoundedForEachConsumerAndInTotal(t *testing.T) {
	runWithRemoteArchive(t, 300, 200, func(p *remotePartition) {
		// Each consumer begins before all others, so it needs a stream of its own.
		blockIndex := 100
		countReadAhead := func() int {
			blockIndex--
			_, err := p.fetchPage(blockIndex)
			require.NoError(p, err)
			_, requestCount := p.countRequests(func() { time.Sleep(8 * roundTrip) })
			return requestCount
		}
		const keptStreamCount, maxRequestCount = 32, 100
		for range keptStreamCount {
			requestCount := countReadAhead()
			require.Positive(p, requestCount)
			require.Less(p, requestCount, maxRequestCount)
		}
		_, requestCount := p.countRequests(func() { require.Zero(p, countReadAhead()) })
		require.Less(p, requestCount, 8, "a page beyond the limit has read more than its first segments")
		time.Sleep(time.Minute)
		require.Positive(p, countReadAhead(), "the idle streams have not expired")
	})
}

func TestFeedContinuesPastAnOutdatedListing(t *testing.T) {
	runWithRemoteArchive(t, 3, 5, func(p *remotePartition) {
		p.readFeed(0, 1)
		p.appendSegments(3, 5)
		p.readFeed(3, 1)
	})
}

func TestFeedServesEveryBlockBeforeAMissingSegmentAndNoneAcrossIt(t *testing.T) {
	runWithRemoteArchive(t, 10, 5, func(p *remotePartition) {
		names, err := p.blobs.List(p.Context(), "ledger/")
		require.NoError(p, err)
		require.NoError(p, p.blobs.Delete(p.Context(), names[4]))
		blockCount, err := p.fetchPage(0)
		require.NoError(p, err)
		require.Equal(p, 4, blockCount)
		_, err = p.fetchPage(4)
		require.ErrorIs(p, err, ledger.ErrGap)
		p.readFeed(5, 1)
	})
}

func TestRetryContinuesTheReadsOfAPageThatTimedOut(t *testing.T) {
	runWithRemoteArchive(t, 3, 5, func(p *remotePartition) {
		p.backend.latency = time.Second
		_, err := p.fetchPage(0)
		require.ErrorIs(p, err, context.DeadlineExceeded)
		p.readFeed(0, 1)
	})
}

func TestKeptStreamServesNothingThatAColdStartHasDiscarded(t *testing.T) {
	runWithRemoteArchive(t, 3, 5, func(lost *remotePartition) {
		kept := &remotePartition{lost.clonePartition(), lost.backend, lost.blocks[:3:3]}
		lost.appendSegments(3, 5)
		blockCount, err := lost.fetchPage(0)
		require.NoError(lost, err)
		require.Equal(lost, 6, blockCount)
		kept.beginEpoch(2)
		kept.blocks = append(kept.blocks, kept.listLocalBlocks(feed.GetHeader(kept.blocks[2]).EndLeafIndex)...)
		kept.appendSegments(3, 5)
		kept.readFeed(1, 1)
	})
}
