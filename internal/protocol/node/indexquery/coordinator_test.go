package indexquery

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/session"
)

// fakeCluster has a home whose handler makes scan, and returns its page.
type fakeCluster struct {
	*simloop.Scheduler
	coordinator *Coordinator
	scan        *wire.IndexScan
	// entries is sorted for each partition.
	entries [][]*wire.IndexEntry
	// refusals has nil for a partition that never answers.
	refusals       map[uint32]*wire.Response
	readEntryCount int
	sessionToken   []byte
	// knownPositions are in the token of every partition.
	knownPositions    session.Vector
	hasEarlierRelease bool
	// refusesPositions applies refusals to the request for a position, instead of that for a page.
	refusesPositions bool
	// runRefusal, unless nil, answers each run at a cut.
	runRefusal *wire.Response
	// lostCutCount reads are answered with is_cut_lost.
	lostCutCount int
	lastRun      *wire.CutRead
}

const lastLogIndex = 7

func newFakeCluster(partitionCount int) *fakeCluster {
	c := &fakeCluster{
		Scheduler: simloop.NewScheduler(1), entries: make([][]*wire.IndexEntry, partitionCount),
		scan: &wire.IndexScan{Name: "payer/pended", Limit: 100, MaxBytes: 1 << 20},
	}
	c.coordinator = &Coordinator{Loop: c.NewProcess().NewLoop("router"), PartitionCount: partitionCount, Route: c.routeRequest}
	return c
}

func selectPage(entries []*wire.IndexEntry, scan *wire.IndexScan) *wire.IndexPage {
	page, byteCount := &wire.IndexPage{}, 0
	for _, entry := range entries {
		if bytes.Compare(entry.Position, scan.Start) < 0 {
			continue
		}
		if page.HasMore = len(page.Entries) > 0 && scan.IsPageFull(len(page.Entries), byteCount); page.HasMore {
			break
		}
		page.Entries, byteCount = append(page.Entries, entry), byteCount+entry.CountBytes()
	}
	return page
}

func (c *fakeCluster) routeRequest(request *wire.Request, respond func(*wire.Response)) {
	query := request.GetQuery()
	cut := query.GetCutRead()
	refusal, isRefused := c.refusals[request.Group]
	token := session.Vector{{Partition: group.ID(request.Group), Epoch: 1, Index: lastLogIndex}}.Merge(c.knownPositions).Encode()
	switch {
	case query.IndexScan == nil && query.IndexInputs == nil:
		respond(&wire.Response{MissingIndexScan: &wire.MissingIndexScan{Scan: c.scan}})
	case cut != nil && c.hasEarlierRelease && request.Group == 0:
		respond(&wire.Response{Code: wire.Code_CODE_NOT_FOUND})
	case cut.GetRun() != nil && c.runRefusal != nil:
		respond(c.runRefusal)
	case len(cut.GetTreeSizes()) > 0 && c.lostCutCount > 0:
		c.lostCutCount--
		respond(&wire.Response{MissingIndexScan: &wire.MissingIndexScan{IsCutLost: true}})
	case cut.GetRun() != nil && len(query.IndexInputs.Pages) == 0:
		respond(&wire.Response{MissingIndexScan: &wire.MissingIndexScan{Scan: c.scan}})
	case len(query.IndexInputs.GetPages()) > 0:
		c.lastRun = cut
		respond(&wire.Response{Result: wire.Marshal(query.IndexInputs.Pages[0]), SessionToken: request.SessionToken})
	case isRefused && (query.IndexScan != nil || c.refusesPositions):
		if refusal != nil {
			respond(refusal)
		}
	case query.IndexScan != nil:
		respond(&wire.Response{Result: wire.Marshal(selectPage(c.entries[request.Group], query.IndexScan)), SessionToken: token})
	case cut.Scan == nil:
		logIndex := max(cut.Position.GetLogIndex(), lastLogIndex)
		respond(&wire.Response{Result: wire.Marshal(&wire.CutAnswer{Position: &wire.CutPosition{Epoch: 1, LogIndex: logIndex, TreeSize: 10 * logIndex}, CursorKey: []byte("key")}), SessionToken: token})
	case !isRefused:
		answer := &wire.CutAnswer{
			Page: selectPage(c.entries[request.Group], cut.Scan), ExpiryFloors: []*wire.ModuleFloor{{Module: "payer", UnixNanos: int64(request.Group % 2)}},
		}
		c.readEntryCount += len(answer.Page.Entries)
		respond(&wire.Response{Result: wire.Marshal(answer), SessionToken: token})
	case refusal != nil:
		respond(refusal)
	}
}

// beginQuery returns a response that stays empty until the answer.
func (c *fakeCluster) beginQuery(query *wire.Query, tenant string) **wire.Response {
	var answer *wire.Response
	request := &wire.Request{Tag: 9, SessionToken: c.sessionToken, Caller: wire.NewCaller("test", tenant, nil), Operation: &wire.Request_Query{Query: query}}
	c.coordinator.HandleQuery(request, func(response *wire.Response) {
		if answer != nil || response.Tag != request.Tag {
			panic("the query has a second answer, or one without its tag")
		}
		answer = response
	})
	return &answer
}

func (c *fakeCluster) runFor(duration time.Duration) {
	c.RunUntil(duration, func() bool { return false })
}

func (c *fakeCluster) runQuery() *wire.Response {
	answer := c.beginQuery(&wire.Query{}, "")
	c.runFor(2 * time.Second)
	return *answer
}

func TestMergedPageEqualsThePageOfOneSortedList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		c := newFakeCluster(1 + random.IntN(20))
		c.scan.Limit, c.scan.MaxBytes = uint32(1+random.IntN(150)), uint32(1+random.IntN(20_000))
		var all []*wire.IndexEntry
		partition, changeProbability := 0, random.Float64()*random.Float64()
		for number := range random.IntN(400) {
			if random.Float64() < changeProbability {
				partition = random.IntN(len(c.entries))
			}
			entry := &wire.IndexEntry{Position: fmt.Appendf(nil, "%04d", number), Row: make([]byte, 1+random.IntN(1<<random.IntN(11)))}
			all, c.entries[partition] = append(all, entry), append(c.entries[partition], entry)
		}
		response := c.runQuery()
		require.True(t, bytes.Equal(wire.Marshal(selectPage(all, c.scan)), response.Result))
		positions, err := session.Decode(response.SessionToken)
		require.NoError(t, err)
		require.Len(t, positions, len(c.entries), "the token covers every partition")
		require.Empty(t, c.coordinator.callerQueryCounts)
	}
}

func TestEvenlySpreadPageReadsAFewEntriesOfEachPartition(t *testing.T) {
	c := newFakeCluster(64)
	for number := range 64 * 100 {
		c.entries[number%64] = append(c.entries[number%64], &wire.IndexEntry{Position: fmt.Appendf(nil, "%04d", number)})
	}
	require.EqualValues(t, 64, c.runQuery().IndexReadCount)
	require.Equal(t, 64*9, c.readEntryCount)
}

func TestCutIncludesTheEntriesThatAnyPartitionKnows(t *testing.T) {
	c := newFakeCluster(3)
	c.knownPositions = session.Vector{{Partition: 1, Epoch: 1, Index: 9}}
	require.Equal(t, wire.Code_CODE_OK, c.runQuery().Code)
	require.Equal(t, []uint64{70, 90, 70}, c.lastRun.TreeSizes)
}

func TestRunGetsTheGreatestExpiryFloorOfAllPages(t *testing.T) {
	c := newFakeCluster(3)
	c.runQuery()
	require.Len(t, c.lastRun.Run.ExpiryFloors, 1)
	require.EqualValues(t, 1, c.lastRun.Run.ExpiryFloors[0].UnixNanos)
}

func TestQueryContinuesAfterALostCutAndBesideAnEarlierRelease(t *testing.T) {
	for _, hasEarlierRelease := range []bool{false, true} {
		c := newFakeCluster(3)
		c.entries[1], c.lostCutCount, c.hasEarlierRelease = []*wire.IndexEntry{{Position: []byte("1")}}, 5, hasEarlierRelease
		require.Equal(t, wire.Marshal(&wire.IndexPage{Entries: c.entries[1]}), c.runQuery().Result)
		require.Equal(t, hasEarlierRelease, c.lastRun == nil)
	}
}

func TestRunOnANewLeaderOfAnEarlierReleaseIsRetryable(t *testing.T) {
	for refusalCode, expectedCode := range map[wire.Code]wire.Code{
		wire.Code_CODE_INVALID_REQUEST: wire.Code_CODE_UNAVAILABLE,
		wire.Code_CODE_NOT_FOUND:       wire.Code_CODE_UNAVAILABLE,
		wire.Code_CODE_OVERLOADED:      wire.Code_CODE_OVERLOADED,
	} {
		c := newFakeCluster(3)
		c.runRefusal = &wire.Response{Code: refusalCode}
		require.Equal(t, expectedCode, c.runQuery().Code, refusalCode)
	}
}

func TestCursorHidesItsPositionAndCannotBeChanged(t *testing.T) {
	c := newFakeCluster(2)
	c.scan.Limit, c.scan.HasEncryptedCursors = 1, true
	c.entries[0], c.entries[1] = []*wire.IndexEntry{{Position: []byte("patient-1\x80\x00")}}, []*wire.IndexEntry{{Position: []byte("patient-2")}}
	readPage := func(cursor string) *wire.IndexPage {
		page := &wire.IndexPage{}
		c.scan.Cursor = []byte(cursor)
		require.NoError(t, page.UnmarshalVT(c.runQuery().Result))
		return page
	}
	cursor := readPage("").NextCursor
	decoded, err := base64.RawURLEncoding.DecodeString(cursor)
	require.NoError(t, err)
	require.NotContains(t, string(decoded), "patient")
	require.Equal(t, wire.Marshal(&wire.IndexPage{Entries: c.entries[1]}), wire.Marshal(readPage(cursor)))

	decoded[20]++
	for _, changed := range []string{"x", cursor[:len(cursor)-1], cursor[:8], base64.RawURLEncoding.EncodeToString(decoded)} {
		require.True(t, readPage(changed).IsCursorInvalid, changed)
	}
	c.scan.IndexId++
	require.True(t, readPage(cursor).IsCursorInvalid, "the cursor of another index")
}

func TestQueryFailsWithAnyPartition(t *testing.T) {
	for _, test := range []struct {
		refusal         *wire.Response
		expectedCode    wire.Code
		expectedMessage string
	}{
		{nil, wire.Code_CODE_UNAVAILABLE, "index payer/pended: partition 2 did not answer in time"},
		{&wire.Response{Code: wire.Code_CODE_NOT_FOUND, Message: "cause"}, wire.Code_CODE_UNAVAILABLE, "index payer/pended on partition 2: cause"},
		{&wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: "cause"}, wire.Code_CODE_OVERLOADED, "index payer/pended on partition 2: cause"},
		{&wire.Response{Result: wire.Marshal(&wire.CutAnswer{Page: &wire.IndexPage{HasMore: true}})}, wire.Code_CODE_UNAVAILABLE, "index payer/pended on partition 2: the page is malformed"},
	} {
		c := newFakeCluster(4)
		c.refusals = map[uint32]*wire.Response{2: test.refusal}
		response := c.runQuery()
		require.Equal(t, test.expectedCode, response.Code)
		require.Equal(t, test.expectedMessage, response.Message)
	}
}

func TestQueryFailsWithAnyPartitionBeforeItsCutOrWithoutOne(t *testing.T) {
	for _, refusesPositions := range []bool{false, true} {
		for refusal, expectedMessage := range map[*wire.Response]string{
			nil: "index payer/pended: partition 2 did not answer in time",
			{Code: wire.Code_CODE_UNAVAILABLE, Message: "cause"}: "index payer/pended on partition 2: cause",
		} {
			c := newFakeCluster(4)
			c.refusals, c.refusesPositions, c.hasEarlierRelease = map[uint32]*wire.Response{2: refusal}, refusesPositions, !refusesPositions
			response := c.runQuery()
			require.Equal(t, wire.Code_CODE_UNAVAILABLE, response.Code)
			require.Equal(t, expectedMessage, response.Message)
		}
	}
}

func TestOnlyAClientWithATokenLosesItsSession(t *testing.T) {
	c := newFakeCluster(2)
	c.refusals = map[uint32]*wire.Response{1: {Code: wire.Code_CODE_SESSION_LOST}}
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.runQuery().Code)
	c.sessionToken = session.Vector{{Partition: 1, Epoch: 1, Index: 9}}.Encode()
	require.Equal(t, wire.Code_CODE_SESSION_LOST, c.runQuery().Code)
}

func TestClientCanNeitherReadNorSupplyAPage(t *testing.T) {
	c := newFakeCluster(1)
	for _, query := range []*wire.Query{{IndexScan: c.scan}, {IndexInputs: &wire.IndexInputs{}}} {
		require.Equal(t, wire.Code_CODE_FORBIDDEN, (*c.beginQuery(query, "clinic")).Code)
	}
}

func TestUnfinishedQueriesAreBoundedForATenantAndForTheNode(t *testing.T) {
	c := newFakeCluster(2)
	c.refusals = map[uint32]*wire.Response{1: nil}
	countRefusals := func(tenant string, queryCount int) int {
		var answers []**wire.Response
		for range queryCount {
			answers = append(answers, c.beginQuery(&wire.Query{}, tenant))
		}
		c.runFor(100 * time.Millisecond)
		return len(slices.DeleteFunc(answers, func(answer **wire.Response) bool { return (*answer).GetCode() != wire.Code_CODE_OVERLOADED }))
	}
	require.Equal(t, MaxQueryCount, countRefusals("flood", MaxTenantQueryCount+MaxQueryCount))
	require.Zero(t, countRefusals("other", 1))
	require.Equal(t, MaxTenantQueryCount+1, countRefusals("", MaxQueryCount))
	require.Zero(t, countRefusals("other", 1), "a token without a tenant excludes no other caller")
	c.runFor(Timeout)
	require.Zero(t, countRefusals("flood", MaxTenantQueryCount))
}
