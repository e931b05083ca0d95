package transport

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/network"
)

// maxQueuedBytes bounds each lane's queue to one peer. An empty queue accepts one message of any legal size.
var maxQueuedBytes = [network.LaneCount]int{
	network.LaneUrgent: 4 << 20,
	network.LaneNormal: 64 << 20,
	network.LaneBulk:   64 << 20,
}

// queueEntryBytes is the memory that a queued message needs besides its payload.
const queueEntryBytes = 48

// sender owns the queue and the connection of one lane to one peer.
type sender struct {
	transport *Transport
	peer      *peer
	lane      network.Lane
	// wake holds a token after a Send that the goroutine may not have seen.
	wake chan struct{}
	// writeInlineTask is bound once, so that Send does not allocate it.
	writeInlineTask func()
	// absenceCount is Transport.GetAbsenceCount at the last dial. It belongs to the goroutine.
	absenceCount uint64

	// writeMutex guards the fields below. The goroutine holds it while it blocks on the socket.
	writeMutex sync.Mutex
	// writer and socket are nil without a connection.
	writer *bufio.Writer
	socket *spillingConnection
	batch  []network.Message
	// idlePingCount counts the pings since the last message.
	idlePingCount int

	mutex sync.Mutex
	queue []network.Message
	// queuedBytes includes the batch that is being written.
	queuedBytes int
	isStarted   bool
	// isInUse is true from a Send until a dial fails or the connection is idle.
	isInUse bool
	// isRefusing is true from a failure until a dial succeeds or the peer dials this node.
	isRefusing bool
}

func newSender(transport *Transport, peer *peer, lane network.Lane) *sender {
	s := &sender{transport: transport, peer: peer, lane: lane, wake: make(chan struct{}, 1)}
	s.absenceCount = transport.GetAbsenceCount()
	s.writeInlineTask = s.writeInline
	return s
}

func (s *sender) enqueue(message network.Message) bool {
	size := len(message.Payload) + queueEntryBytes
	s.mutex.Lock()
	if !s.isStarted {
		s.startGoroutine()
	}
	s.isInUse = true
	wasEmpty := len(s.queue) == 0
	isAccepted := !s.isRefusing && (s.queuedBytes == 0 || s.queuedBytes+size <= maxQueuedBytes[s.lane])
	if isAccepted {
		s.queue = append(s.queue, message)
		s.queuedBytes += size
	}
	s.mutex.Unlock()
	if wasEmpty && isAccepted && s.lane != network.LaneBulk {
		s.transport.writeLoops[s.lane].Post(s.writeInlineTask)
	} else if wasEmpty {
		s.wakeGoroutine()
	}
	return isAccepted
}

// startGoroutine requires mutex.
func (s *sender) startGoroutine() {
	s.isStarted = true
	s.isRefusing = !s.transport.startGoroutine(s.run)
}

func (s *sender) wakeGoroutine() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// writeInline writes a short queue without blocking, and leaves anything else to the goroutine.
func (s *sender) writeInline() {
	if !s.writeMutex.TryLock() {
		s.wakeGoroutine()
		return
	}
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	isShort := s.queuedBytes <= bufferBytes
	s.mutex.Unlock()
	if s.writer == nil || !isShort || !s.socket.beginNonBlocking() {
		s.wakeGoroutine()
		return
	}
	err := s.writeQueue()
	if hasSpilled := s.socket.endNonBlocking(); hasSpilled || err != nil {
		s.wakeGoroutine()
	}
}

// resumeAccepting lets messages wait for the next dial, because the peer is known to be up.
func (s *sender) resumeAccepting() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRefusing = s.peer.ctx.Err() != nil
}

func (s *sender) discardAndRefuse() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue, s.queuedBytes, s.isRefusing = nil, 0, true
}

// run dials until the transport closes: at once after a connection fails, and
// after a failed dial or an idle connection only for a Send or a standby.
func (s *sender) run() {
	defer s.discardAndRefuse()
	ctx := s.peer.ctx
	for {
		nextDial := time.After(redialInterval)
		if shouldRedial := s.runConnection(); !shouldRedial {
			s.waitForDialRequest()
		}
		select {
		case <-nextDial:
		case <-ctx.Done():
			return
		}
	}
}

func (s *sender) runConnection() (shouldRedial bool) {
	wasInUse := s.checkInUse()
	dialTime := time.Now()
	connection, err := s.transport.dialPeer(s.peer, s.lane)
	if err != nil {
		s.peer.failedDialTime.Store(&dialTime)
	} else {
		s.peer.failedDialTime.Store(nil)
	}
	if err != nil && wasInUse {
		s.discardAndRefuse()
		s.recordDialFailure(err)
		return false
	}
	if err == nil {
		s.discardQueueAfterAbsence()
		s.resumeAccepting()
	}
	if err != nil || !s.waitUntilInUse(connection) {
		return s.checkInUse()
	}
	s.recordConnection()
	return !s.sendFrames(connection)
}

func (s *sender) recordConnection() {
	s.peer.isRefusalLogged.Store(false)
	s.peer.isUnconfirmedLogged.Store(false)
	if !s.peer.isReachable.Swap(true) {
		s.transport.config.Logger.Info("peer is reachable", "peer", s.peer.id.String())
	}
}

// recordDialFailure reports a disconnect only if the peer's host refused or
// closed the dial. One closed connection or a timeout does not show that the process has ended.
func (s *sender) recordDialFailure(err error) {
	if s.peer.ctx.Err() != nil {
		return
	}
	logger := s.transport.config.Logger
	if isAuthenticationFailure(err) && !s.peer.isRefusalLogged.Swap(true) {
		logger.Error("cannot authenticate with peer", "peer", s.peer.id.String(), "address", s.peer.address, "error", err)
	}
	if !s.peer.isReachable.Swap(false) {
		return
	}
	logger.Warn("peer is unreachable", "peer", s.peer.id.String(), "error", err)
	if networkError, found := errors.AsType[net.Error](err); !found || !networkError.Timeout() {
		s.transport.receiver.NotifyDisconnect(s.peer.id)
	}
}

// sendFrames returns when the connection has failed or has been idle for idleTimeout.
func (s *sender) sendFrames(connection net.Conn) (isIdle bool) {
	defer context.AfterFunc(s.peer.ctx, func() { _ = connection.Close() })()
	failed := make(chan struct{})
	go func() {
		defer close(failed)
		s.readAcknowledgements(connection)
	}()
	defer func() {
		_ = connection.Close()
		<-failed
	}()
	pingTicker := time.NewTicker(pingInterval)
	defer pingTicker.Stop()
	s.setConnection(bufio.NewWriterSize(connection, bufferBytes), getSpillingConnection(connection))
	defer s.setConnection(nil, nil)
	for isPingDue := false; ; {
		if isIdle, err := s.writeBlocking(isPingDue); isIdle || err != nil {
			return isIdle
		}
		select {
		case <-s.wake:
			isPingDue = false
		case <-pingTicker.C:
			isPingDue = true
		case <-failed:
			return false
		}
	}
}

func (s *sender) setConnection(writer *bufio.Writer, socket *spillingConnection) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.writer, s.socket, s.idlePingCount = writer, socket, 0
}

// writeBlocking writes the queue, and reports whether the connection has carried only pings for idleTimeout.
func (s *sender) writeBlocking(isPingDue bool) (isIdle bool, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if isPingDue {
		s.idlePingCount++
		writeFrame(s.writer, network.Message{Kind: kindPing})
	}
	if err := errors.Join(s.writeQueue(), s.socket.writeSpilled()); err != nil {
		return false, err
	}
	return s.idlePingCount > int(idleTimeout/pingInterval), nil
}

// readAcknowledgements closes connection, which interrupts a blocked write, once the peer stops acknowledging.
func (s *sender) readAcknowledgements(connection net.Conn) {
	defer connection.Close()
	buffer := make([]byte, 64)
	for connection.SetReadDeadline(time.Now().Add(acknowledgementTimeout)) == nil {
		if _, err := connection.Read(buffer); err != nil || s.transport.receiveAcknowledgement(s.peer, buffer[0]) {
			return
		}
	}
}

// writeQueue requires writeMutex.
func (s *sender) writeQueue() error {
	s.mutex.Lock()
	batch := s.queue
	s.queue, s.batch = s.batch[:0], batch
	s.mutex.Unlock()
	payloadBytes := 0
	for _, message := range batch {
		writeFrame(s.writer, message)
		payloadBytes += len(message.Payload)
	}
	err := s.writer.Flush()
	if len(batch) == 0 {
		return err
	}
	clear(batch)
	s.idlePingCount = 0
	s.mutex.Lock()
	s.queuedBytes -= payloadBytes + len(batch)*queueEntryBytes
	s.mutex.Unlock()
	s.transport.sentMessageCount.Add(uint64(len(batch)))
	s.transport.sentBytes.Add(uint64(payloadBytes + len(batch)*frameHeaderBytes))
	s.transport.flushCount.Add(1)
	return err
}
