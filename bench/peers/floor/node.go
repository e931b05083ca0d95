package main

import (
	"context"
	"encoding/binary"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A command is: ID (8), client (2), home (2), decider (2), stage (1), and padding to the size of a claim.
// One whose decider is not its home is logged at the home, at the decider, and at the home again.
// Its receipt leaves when the decision reaches the home, before the third entry.
const (
	commandBytes  = 200
	receiptBytes  = 150
	clientOffset  = 8
	homeOffset    = 10
	deciderOffset = 12
	stageOffset   = 14
	lastStage     = 2

	// logBytes are written once and then overwritten, so that a sync changes no file metadata.
	logBytes = 64 << 20
)

type nodeCommand struct {
	layout
	Index   int           `required:"" help:"This node's position in --nodes, from 0."`
	DataDir string        `required:"" type:"existingdir" help:"Directory of the log."`
	Work    time.Duration `default:"10us" help:"CPU time of a command on each replica."`
	Window  int           `default:"4" help:"Entries in flight for each group."`
	Slot    time.Duration `default:"0" help:"If it is not 0, all groups propose together, once in each such period."`
}

// entry is complete on a replica once it has been both synced and executed.
type entry struct {
	group          int
	index          uint64
	commands       []byte
	remainingSteps int
	// These are the leader's. Its own sync counts as one acknowledgement.
	acknowledgementCount int
	isExecuted           bool
}

type leaderState struct {
	waiting   []byte
	inFlight  []*entry
	lastIndex uint64
}

type node struct {
	*nodeCommand
	wakeLog chan struct{}

	mutex   sync.Mutex
	peers   []*link
	clients []*link
	leaders []leaderState
	// unsynced wait for the log. unexecuted and unflushed wait for the end of the current pass.
	unsynced, unexecuted []*entry
	unflushed            []*link
}

func (c *nodeCommand) Run(ctx context.Context) error {
	_, port, err := net.SplitHostPort(c.Nodes[c.Index])
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", ":"+port)
	if err != nil {
		return err
	}
	return c.serve(ctx, listener)
}

func (c *nodeCommand) serve(ctx context.Context, listener net.Listener) error {
	n := &node{nodeCommand: c, wakeLog: make(chan struct{}, 1), peers: make([]*link, len(c.Nodes)), leaders: make([]leaderState, c.Groups)}
	tasks, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	tasks.Go(func() error { return n.writeLog(ctx) })
	for index := range c.Index {
		if n.isNeighbor(index) {
			go n.dialPeer(ctx, index)
		}
	}
	if c.Slot > 0 {
		go n.proposeInSlots(ctx)
	}
	for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
		go n.receiveFrames(newLink(ctx, connection))
	}
	return tasks.Wait()
}

// isNeighbor reports whether this node and other exchange entries or forwarded commands.
func (n *node) isNeighbor(other int) bool {
	leaderCount := map[int]int{}
	for group := range n.Groups {
		leader := n.getReplica(group, 0)
		leaderCount[leader]++
		for rank := range n.getReplicaCount() {
			if follower := n.getReplica(group, rank); leader == n.Index && follower == other || leader == other && follower == n.Index {
				return true
			}
		}
	}
	return leaderCount[n.Index] > 0 && leaderCount[other] > 0
}

func (n *node) dialPeer(ctx context.Context, index int) {
	if l, err := dialLink(ctx, n.Nodes[index], uint64(n.Index)); err == nil {
		n.runPass(func() { n.peers[index] = l })
		n.receiveFrames(l)
	}
}

func (n *node) receiveFrames(source *link) {
	for frames, err := source.readFrames(nil); err == nil; frames, err = source.readFrames(frames) {
		n.runPass(func() {
			for _, f := range frames {
				n.handleFrame(source, f)
			}
		})
	}
}

func (n *node) proposeInSlots(ctx context.Context) {
	for ctx.Err() == nil {
		time.Sleep(n.Slot - time.Duration(time.Now().UnixNano())%n.Slot)
		n.runPass(n.proposeEntries)
	}
}

// runPass handles events, starts the writes that they cause, and then executes their entries while those are under way.
func (n *node) runPass(handleEvents func()) {
	n.mutex.Lock()
	if handleEvents(); n.Slot == 0 {
		n.proposeEntries()
	}
	for _, l := range n.unflushed {
		l.flushFrames()
	}
	entries := n.unexecuted
	n.unflushed, n.unexecuted = n.unflushed[:0], nil
	n.mutex.Unlock()
	if len(entries) == 0 {
		return
	}
	select {
	case n.wakeLog <- struct{}{}:
	default:
	}
	end := time.Now()
	for _, e := range entries {
		end = end.Add(n.Work * time.Duration(len(e.commands)/commandBytes))
	}
	for time.Now().Before(end) {
		continue
	}
	n.runPass(func() {
		for _, e := range entries {
			e.isExecuted = true
			n.finishStep(e)
		}
	})
}

// sendFrame drops f if the link is not up yet, and the load generator then reports the missing receipts.
func (n *node) sendFrame(l *link, f frame) {
	if l == nil {
		return
	}
	if l.sendFrame(f); !slices.Contains(n.unflushed, l) {
		n.unflushed = append(n.unflushed, l)
	}
}

func (n *node) handleFrame(source *link, f frame) {
	switch f.kind {
	case kindHello:
		if f.number == clientNumber {
			n.clients = append(n.clients, source)
		} else {
			n.peers[f.number] = source
		}
	case kindRequest, kindForward:
		if f.kind == kindRequest {
			binary.LittleEndian.PutUint16(f.payload[clientOffset:], uint16(slices.Index(n.clients, source)))
		} else if f.payload[stageOffset] == lastStage {
			n.sendReceipt(f.group, f.payload)
		}
		n.leaders[f.group].waiting = append(n.leaders[f.group].waiting, f.payload...)
	case kindAppend:
		n.appendEntry(&entry{group: f.group, index: f.number, commands: f.payload})
	default:
		for _, e := range n.leaders[f.group].inFlight {
			if e.index == f.number {
				e.acknowledgementCount++
			}
		}
		n.releaseEntries(f.group)
	}
}

func (n *node) appendEntry(e *entry) {
	e.remainingSteps = 2
	n.unsynced, n.unexecuted = append(n.unsynced, e), append(n.unexecuted, e)
}

func (n *node) proposeEntries() {
	for group := range n.leaders {
		l := &n.leaders[group]
		if len(l.waiting) == 0 || len(l.inFlight) >= n.Window {
			continue
		}
		l.lastIndex++
		e := &entry{group: group, index: l.lastIndex, commands: l.waiting}
		l.waiting, l.inFlight = nil, append(l.inFlight, e)
		for rank := 1; rank < n.getReplicaCount(); rank++ {
			n.sendFrame(n.peers[n.getReplica(group, rank)], frame{kindAppend, group, e.index, e.commands})
		}
		n.appendEntry(e)
	}
}

// finishStep follows the sync or the execution of e.
func (n *node) finishStep(e *entry) {
	e.remainingSteps--
	if leader := n.getReplica(e.group, 0); leader == n.Index {
		n.releaseEntries(e.group)
	} else if e.remainingSteps == 0 {
		n.sendFrame(n.peers[leader], frame{kindAcknowledgement, e.group, e.index, nil})
	}
}

func (n *node) releaseEntries(group int) {
	l := &n.leaders[group]
	for len(l.inFlight) > 0 && l.inFlight[0].isExecuted && l.inFlight[0].acknowledgementCount > n.getReplicaCount()/2 {
		for command := range slices.Chunk(l.inFlight[0].commands, commandBytes) {
			n.releaseCommand(command)
		}
		l.inFlight = slices.Delete(l.inFlight, 0, 1)
	}
}

func (n *node) sendReceipt(home int, command []byte) {
	client := n.clients[binary.LittleEndian.Uint16(command[clientOffset:])]
	n.sendFrame(client, frame{kindReceipt, home, binary.LittleEndian.Uint64(command), command[:receiptBytes]})
}

func (n *node) releaseCommand(command []byte) {
	home, decider := int(binary.LittleEndian.Uint16(command[homeOffset:])), int(binary.LittleEndian.Uint16(command[deciderOffset:]))
	stage := command[stageOffset]
	if home == decider {
		n.sendReceipt(home, command)
	}
	if home == decider || stage == lastStage {
		return
	}
	next := frame{kindForward, []int{decider, home}[stage], 0, slices.Clone(command)}
	next.payload[stageOffset]++
	if leader := n.getReplica(next.group, 0); leader == n.Index {
		n.handleFrame(nil, next)
	} else {
		n.sendFrame(n.peers[leader], next)
	}
}

func (n *node) writeLog(ctx context.Context) error {
	file, err := os.Create(filepath.Join(n.DataDir, "log"))
	if err != nil {
		return err
	}
	defer file.Close()
	// The first write and sync allocate the whole file.
	data, offset, entries := make([]byte, logBytes), 0, []*entry(nil)
	for {
		if offset+len(data) > logBytes {
			offset = 0
		}
		if _, err := file.WriteAt(data, int64(offset)); err != nil {
			return err
		}
		if err := unix.Fdatasync(int(file.Fd())); err != nil {
			return err
		}
		offset += len(data)
		n.finishSync(entries)
		if data, entries = n.waitForEntries(ctx, data[:0]); entries == nil {
			return nil
		}
	}
}

func (n *node) finishSync(entries []*entry) {
	n.runPass(func() {
		for _, e := range entries {
			e.acknowledgementCount++
			n.finishStep(e)
		}
	})
}

// waitForEntries returns the unsynced entries and their bytes, or no entry once ctx has ended.
func (n *node) waitForEntries(ctx context.Context, data []byte) (_ []byte, entries []*entry) {
	for len(entries) == 0 {
		select {
		case <-n.wakeLog:
		case <-ctx.Done():
			return nil, nil
		}
		n.mutex.Lock()
		entries, n.unsynced = n.unsynced, nil
		n.mutex.Unlock()
	}
	for _, e := range entries {
		data = append(data, e.commands...)
	}
	return data, entries
}
