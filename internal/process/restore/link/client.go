package link

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/library/dialer"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

const (
	// sessionTimeout bounds the messages that begin and end a session. A step has the timeouts of the stores that it reads.
	sessionTimeout   = 30 * time.Second
	maxIdleConnCount = 128
)

// ErrUnreachable means that a worker does not run, or has restarted. A new session can continue its work.
var ErrUnreachable = errors.New("its 'quorate backup restore-node' does not answer")

// Client implements backup.Worker. It is safe for concurrent use within one session.
type Client struct {
	url        string
	keys       *blobstore.Store
	httpClient *http.Client
	sessionID  uint64
	sequence   atomic.Uint64
}

// NewClient returns a Client of the worker at address, which is a host and a port. It uses only the keys of backups.
func NewClient(address string, backups *blobstore.Store) *Client {
	transport := dialer.Pool{Transport: &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: maxIdleConnCount, DisableCompression: true}}
	return &Client{url: "http://" + address + stepPath, keys: backups, httpClient: &http.Client{
		Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// BeginSession ends the worker's previous session.
func (c *Client) BeginSession(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, sessionTimeout)
	defer cancel()
	response, err := c.exchange(ctx, &backuppb.WorkerMessage{})
	c.sessionID = response.GetSessionId()
	return err
}

// RunStep implements backup.Worker.
func (c *Client) RunStep(ctx context.Context, request *backuppb.WorkerRequest) (*backuppb.WorkerResponse, error) {
	response, err := c.exchange(ctx, &backuppb.WorkerMessage{SessionId: c.sessionID, Sequence: c.sequence.Add(1), Request: request})
	return response.GetResponse(), err
}

// StopWorker tells the worker that the restore has ended.
func (c *Client) StopWorker(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, sessionTimeout)
	defer cancel()
	_, err := c.exchange(ctx, &backuppb.WorkerMessage{SessionId: c.sessionID, IsClosing: true})
	return err
}

// Close releases the connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

func (c *Client) exchange(ctx context.Context, request *backuppb.WorkerMessage) (*backuppb.WorkerMessage, error) {
	sealedRequest, err := sealMessage(c.keys, requestName, request)
	if err != nil {
		return nil, err
	}
	sealedResponse, err := c.postRequest(ctx, sealedRequest)
	if err != nil {
		return nil, err
	}
	response, err := openMessage(ctx, c.keys, makeResponseName(sealedRequest), sealedResponse)
	switch {
	case err != nil:
		return nil, fmt.Errorf("its response cannot be decrypted, expected the same --key-file on both machines: %w", err)
	case response.SessionId == 0:
		return nil, fmt.Errorf("%w: it has restarted", ErrUnreachable)
	case response.Error != "":
		return nil, &workerError{response.Error, response.IsArchiveError}
	}
	return response, nil
}

func (c *Client) postRequest(ctx context.Context, sealedRequest []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(sealedRequest))
	if err != nil {
		return nil, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	defer response.Body.Close()
	sealedResponse, err := readBody(response.Body)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	case response.StatusCode == statusWrongKey:
		return nil, errors.New("it cannot decrypt the request, expected the same --key-file on both machines")
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("%w: another service answers with status %d", ErrUnreachable, response.StatusCode)
	}
	return sealedResponse, nil
}

// workerError is an error of a step on the other machine.
type workerError struct {
	message        string
	isArchiveError bool
}

func (e *workerError) Error() string { return e.message }

func (e *workerError) Is(target error) bool { return e.isArchiveError && target == backup.ErrArchive }
