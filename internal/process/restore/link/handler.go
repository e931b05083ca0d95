package link

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// statusWrongKey differs from every status with which a node refuses an unknown request.
const statusWrongKey = http.StatusUnprocessableEntity

var errTakenOver = errors.New("another restore has taken over its worker, or two node URLs reach the same one")

// Handler serves a backup.Worker to one Client at a time.
type Handler struct {
	// Backups supplies the keys.
	Backups *blobstore.Store
	Worker  backup.Worker
	// OnStop is called for Client.StopWorker.
	OnStop func()

	// stepMutex is shared by the steps of a session, so that a new session begins after them.
	stepMutex sync.RWMutex
	// mutex guards the fields below.
	mutex     sync.Mutex
	sessionID uint64
	// The steps of a session end with sessionContext.
	sessionContext context.Context
	endSession     context.CancelFunc
	// sequenceByGroup refuses a repeated request. A client sends one step of a group at a time.
	sequenceByGroup map[uint32]uint64
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodPost || r.URL.Path != stepPath {
		http.Error(w, "this node is being restored", http.StatusServiceUnavailable)
		return
	}
	sealedRequest, err := readBody(r.Body)
	if err != nil {
		http.Error(w, "the request is incomplete or too large", http.StatusBadRequest)
		return
	}
	request, err := openMessage(r.Context(), h.Backups, requestName, sealedRequest)
	if err != nil {
		http.Error(w, "the request cannot be decrypted", statusWrongKey)
		return
	}
	response := &backuppb.WorkerMessage{}
	if request.Request == nil && !request.IsClosing {
		response.SessionId = h.beginSession()
	} else if err := h.answerRequest(r.Context(), request, response); err != nil {
		response.Response, response.Error, response.IsArchiveError = nil, err.Error(), errors.Is(err, backup.ErrArchive)
	}
	if response.Error != "" && r.Context().Err() != nil {
		response.SessionId = 0 // The process is stopping, so the client waits as it does after a restart.
	}
	sealedResponse, err := sealMessage(h.Backups, makeResponseName(sealedRequest), response)
	if err != nil {
		http.Error(w, "the response cannot be encrypted", statusWrongKey)
		return
	}
	_, _ = w.Write(sealedResponse) // The client begins a new session.
}

// beginSession returns once no step of an earlier session runs.
func (h *Handler) beginSession() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // Never fails.
	sessionID := binary.LittleEndian.Uint64(random[:]) | 1
	h.mutex.Lock()
	if h.endSession != nil {
		h.endSession()
	}
	h.sessionID, h.sequenceByGroup = sessionID, map[uint32]uint64{}
	h.sessionContext, h.endSession = context.WithCancel(context.Background())
	h.mutex.Unlock()
	h.stepMutex.Lock()
	defer h.stepMutex.Unlock()
	return sessionID
}

func (h *Handler) answerRequest(ctx context.Context, request, response *backuppb.WorkerMessage) (err error) {
	h.stepMutex.RLock()
	defer h.stepMutex.RUnlock()
	sessionContext, err := h.admitRequest(request, response)
	if err != nil {
		return err
	}
	if request.IsClosing {
		h.OnStop()
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(sessionContext, cancel)()
	if response.Response, err = h.Worker.RunStep(ctx, request.Request); err != nil && sessionContext.Err() != nil {
		return errTakenOver
	}
	return err
}

func (h *Handler) admitRequest(request, response *backuppb.WorkerMessage) (sessionContext context.Context, _ error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	response.SessionId = h.sessionID
	group := request.Request.GetGroup()
	switch {
	case h.sessionID == 0 || request.SessionId != h.sessionID:
		return nil, errTakenOver
	case request.IsClosing:
	case request.Sequence <= h.sequenceByGroup[group]:
		return nil, fmt.Errorf("sequence is %d, expected more than %d", request.Sequence, h.sequenceByGroup[group])
	default:
		h.sequenceByGroup[group] = request.Sequence
	}
	return h.sessionContext, nil
}
