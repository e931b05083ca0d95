package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"time"
)

// A frame is: kind (1), group (2), number (8), payload length (4), payload.
const frameHeaderBytes = 15

type frameKind byte

const (
	// kindHello opens a connection. Its number is the node's index, or clientNumber.
	kindHello frameKind = iota
	// kindRequest has one command from a client, and kindForward one from another group.
	kindRequest
	kindForward
	// kindAppend and kindAcknowledgement name an entry by its index. kindReceipt names a command by its ID.
	kindAppend
	kindAcknowledgement
	kindReceipt

	clientNumber = 1 << 32
)

type frame struct {
	kind    frameKind
	group   int
	number  uint64
	payload []byte
}

// link is a connection that carries both directions. Whatever is sent during one write shares the next.
type link struct {
	connection net.Conn
	reader     *bufio.Reader
	wake       chan struct{}
	mutex      sync.Mutex
	unsent     []byte
}

func newLink(ctx context.Context, connection net.Conn) *link {
	l := &link{connection: connection, reader: bufio.NewReaderSize(connection, 256<<10), wake: make(chan struct{}, 1)}
	go l.writeFrames(ctx)
	return l
}

// dialLink waits until address accepts, or ctx ends.
func dialLink(ctx context.Context, address string, number uint64) (*link, error) {
	for {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		if err == nil {
			l := newLink(ctx, connection)
			l.sendFrame(frame{kind: kindHello, number: number})
			l.flushFrames()
			return l, nil
		}
		if ctx.Err() != nil {
			return nil, err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// sendFrame only buffers f. flushFrames starts the write.
func (l *link) sendFrame(f frame) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unsent = binary.LittleEndian.AppendUint16(append(l.unsent, byte(f.kind)), uint16(f.group))
	l.unsent = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(l.unsent, f.number), uint32(len(f.payload)))
	l.unsent = append(l.unsent, f.payload...)
}

func (l *link) flushFrames() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *link) writeFrames(ctx context.Context) {
	defer l.connection.Close()
	var writing []byte
	for {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
		l.mutex.Lock()
		writing, l.unsent = l.unsent, writing[:0]
		l.mutex.Unlock()
		if len(writing) == 0 {
			continue
		}
		if _, err := l.connection.Write(writing); err != nil {
			return
		}
	}
}

// readFrames returns the frames that have arrived, at least one.
func (l *link) readFrames(frames []frame) ([]frame, error) {
	for frames = frames[:0]; len(frames) == 0 || l.reader.Buffered() > 0; {
		var header [frameHeaderBytes]byte
		if _, err := io.ReadFull(l.reader, header[:]); err != nil {
			return nil, err
		}
		f := frame{frameKind(header[0]), int(binary.LittleEndian.Uint16(header[1:])), binary.LittleEndian.Uint64(header[3:]), nil}
		f.payload = make([]byte, binary.LittleEndian.Uint32(header[11:]))
		if _, err := io.ReadFull(l.reader, f.payload); err != nil {
			return nil, err
		}
		frames = append(frames, f)
	}
	return frames, nil
}
