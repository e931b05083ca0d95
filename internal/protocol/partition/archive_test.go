package partition

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// archivedCluster has one partition on one node, and an archive in memory.
type archivedCluster struct {
	*testCluster
	group   *testGroup
	archive *checkpoint.Archive
	store   *blobstore.Store
	latency time.Duration
	// archiveErr, if set, fails each access of an object.
	archiveErr error
}

func newArchivedCluster(t *testing.T) *archivedCluster {
	return attachArchive(t, newTestCluster(t, 1, 1, 1))
}

func attachArchive(t *testing.T, cluster *testCluster) *archivedCluster {
	c := &archivedCluster{testCluster: cluster, latency: time.Millisecond}
	c.store = blobstore.New(memblob.OpenBucket(nil), func() ([]blobstore.Key, error) {
		return []blobstore.Key{{}}, c.archiveErr
	})
	client := ledger.NewArchiveAt(c.store)
	require.NoError(t, client.Initialize(t.Context(), c.config))
	c.group, c.archive = c.groups[0], &checkpoint.Archive{
		Client: client, LocalLeafCount: 1, MaxBacklogBytes: 1 << 30,
		RunTask: func(_ time.Duration, task func(context.Context)) { c.Schedule(c.latency, func() { task(t.Context()) }) },
	}
	c.group.getLeader().setArchive(c.archive)
	c.group.elect(1, true)
	return c
}

// WaitUntilStable returns once the entries that partition 0 has released are stable.
func (c *archivedCluster) waitUntilStable() {
	l := c.group.getLeader().leader
	index := l.released.Position.Index
	require.True(c.t, c.RunUntil(5*time.Second, func() bool { return l.effects.GetStableIndex() >= index }), "entry %d is not stable", index)
}

func (c *archivedCluster) lookUpReceipt(command *wire.Request) *wire.Response {
	operation := &wire.ReceiptRequest{CommandId: command.GetCommand().Id, Home: command.GetCommand().Home}
	return c.group.getLeader().call(&wire.Request{Operation: &wire.Request_FindReceipt{FindReceipt: operation}})
}

func (c *archivedCluster) waitForExpiry(command *wire.Request) {
	for c.call(command.CloneVT()).Code != wire.Code_CODE_TOO_OLD {
		c.RunFor(time.Duration(c.config.DedupRetention))
	}
}

func (c *archivedCluster) newCommandsWithOneID(entityIDs ...string) (commands []*wire.Request) {
	for _, entityID := range entityIDs {
		commands = append(commands, c.newCommand("add:"+entityID+":a", entityID))
		commands[len(commands)-1].GetCommand().Id = commands[0].GetCommand().Id
	}
	return commands
}

func TestReceiptLookupBeforeTheFenceIgnoresOtherHomes(t *testing.T) {
	c := newArchivedCluster(t)
	commands := c.newCommandsWithOneID("a/1", "a/2")
	receipt := c.call(commands[0]).Receipt
	c.group.beginEpoch(2)
	c.RunFor(3 * time.Second)
	require.Equal(t, receipt.LeafIndex, c.lookUpReceipt(commands[0]).Receipt.LeafIndex)
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.lookUpReceipt(commands[1]).Code)
}

func TestReceiptSearchIgnoresOtherHomes(t *testing.T) {
	for _, archiveErr := range []error{nil, errors.New("the entries stay local")} {
		c := newArchivedCluster(t)
		c.archiveErr = archiveErr
		commands := c.newCommandsWithOneID("a/1", "a/2", "a/3")
		receipts := []*wire.Receipt{c.call(commands[0]).Receipt, c.call(commands[1]).Receipt}
		c.waitForExpiry(commands[0])
		for index, receipt := range receipts {
			require.Equal(t, receipt.AuditRoot, c.lookUpReceipt(commands[index]).Receipt.GetAuditRoot())
			require.False(t, c.lookUpReceipt(commands[index]).IsHomeUnverified)
		}
		require.Equal(t, wire.Code_CODE_TOO_OLD, c.lookUpReceipt(commands[2]).Code)
	}
}

func TestRetryContinuesAReceiptSearch(t *testing.T) {
	const fillerCount = 5000
	c := newArchivedCluster(t)
	command := c.newCommand("add:a/1:a", "a/1")
	for range fillerCount / 100 {
		for range 99 {
			c.start(c.newCommand("add:a/2:a", "a/2"))
		}
		c.call(c.newCommand("add:a/2:a", "a/2"))
	}
	receipt := c.call(command).Receipt
	require.Greater(t, receipt.LeafIndex, uint64(fillerCount))
	c.waitForExpiry(command)
	c.latency = request.Timeout / 3
	response := c.lookUpReceipt(command)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, response.Code)
	for retryCount := 0; retryCount < 10 && response.Code == wire.Code_CODE_UNAVAILABLE; retryCount++ {
		response = c.lookUpReceipt(command)
	}
	require.Equal(t, receipt.AuditRoot, response.Receipt.GetAuditRoot(), response.Message)
}

func TestReplicaWithAFullArchiveBacklogBecomesReady(t *testing.T) {
	c := newArchivedCluster(t)
	c.archiveErr, c.archive.MaxBacklogBytes = errors.New("outage"), 1
	c.group.getLeader().readiness.MarkUnready()
	c.group.elect(1, true)
	c.RunFor(3 * time.Second)
	require.Contains(t, c.call(c.newCommand("add:a/1:a", "a/1")).Message, "max_backlog_bytes")
	require.True(t, c.group.getLeader().IsReady())
	record := c.sendOperation(&wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_RECORD})
	require.Equal(t, wire.Code_CODE_OK, record.Code, "a backup needs its operator record: %s", record.Message)
}

// loseAPayment rolls the disks back to before a command that has paid, lossDelay after that command.
func (c *archivedCluster) loseAPayment(lossDelay time.Duration) {
	c.RunFor(time.Minute)
	c.call(c.newCommand("add:a/1:a", "a/1")) // Its segment begins an interval.
	c.RunFor(100 * time.Millisecond)
	entryCount := len(c.group.log)
	c.call(c.newCommand("emit:a/1:lost", "a/1"))
	c.RunFor(lossDelay)
	require.EqualValues(c.t, 1, c.countAppliedIntents())
	c.group.rollBack(entryCount)
	c.group.beginEpoch(2)
}

func (c *archivedCluster) countAppliedIntents() uint64 {
	return c.group.getLeader().machine.GetOutboxes().CopyOutboxes()[0].AppliedCount
}

func (c *archivedCluster) isNextIntentPaid() bool {
	c.RunFor(3 * time.Second)
	c.admitCommands()
	require.NotNil(c.t, c.call(c.newCommand("emit:a/1:next", "a/1")).Receipt)
	c.RunFor(time.Minute)
	return c.countAppliedIntents() > 0
}

func TestColdStartThatLostArchivedEntriesHoldsPayments(t *testing.T) {
	c := newArchivedCluster(t)
	c.loseAPayment(5 * time.Second)
	require.False(t, c.isNextIntentPaid())
	c.group.beginEpoch(3)
	require.False(t, c.isNextIntentPaid(), "a further cold start must keep the hold")
}

func TestColdStartThatLostOnlyUnarchivedEntriesHoldsPayments(t *testing.T) {
	c := attachArchive(t, newTestClusterAtVersion(t, 1, 1, 1, version.Third)) // Later protocols pay only what is archived.
	c.loseAPayment(time.Second)
	require.False(t, c.isNextIntentPaid())
	c.releaseHold()
	c.RunFor(5 * time.Second)
	require.EqualValues(t, 1, c.countAppliedIntents())
}

func TestReceiptSearchCrossesAnAcceptedGap(t *testing.T) {
	c := newArchivedCluster(t)
	c.archive.LocalLeafCount = 100
	command := c.newCommand("add:a/1:a", "a/1")
	receipt := c.call(command).Receipt
	c.waitForExpiry(command)
	c.RunFor(5 * time.Second)
	names, err := c.store.List(t.Context(), "ledger/00000/")
	for _, name := range names {
		err = errors.Join(err, c.store.Delete(t.Context(), name))
	}
	require.NoError(t, err)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.lookUpReceipt(command).Code)
	archivedIndex := c.group.getLeader().machine.GetLedger().GetArchiveState().ArchivedIndex
	require.NoError(t, ledger.NewArchiveAt(c.store).AcceptGap(t.Context(), 0, archivedIndex))
	require.Equal(t, receipt.AuditRoot, c.lookUpReceipt(command).Receipt.GetAuditRoot())
	require.True(t, c.lookUpReceipt(command).IsHomeUnverified)
}

func TestRetryContinuesTheSearchForACommandsHome(t *testing.T) {
	c := newArchivedCluster(t)
	command := c.newCommand("add:a/1:a", "a/1")
	receipt := c.call(command).Receipt
	c.waitForExpiry(command)
	c.latency = 2 * request.Timeout
	response := c.lookUpReceipt(command)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, response.Code)
	for retryCount := 0; retryCount < 20 && response.Code == wire.Code_CODE_UNAVAILABLE; retryCount++ {
		response = c.lookUpReceipt(command)
	}
	require.Equal(t, receipt.AuditRoot, response.Receipt.GetAuditRoot(), response.Message)
}

// newNodeArchive returns the same archive as another node has it, with its own memory.
func (c *archivedCluster) newNodeArchive() *checkpoint.Archive {
	a := c.archive
	return &checkpoint.Archive{
		Client: a.Client, RunTask: a.RunTask, LocalLeafCount: a.LocalLeafCount, MaxBacklogBytes: a.MaxBacklogBytes,
	}
}
