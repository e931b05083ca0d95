package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
)

const (
	// requestTimeout exceeds the time in which a running node answers any step.
	requestTimeout = 10 * time.Second
	// maxResponseBytes allows for a block that holds the largest row or entry.
	maxResponseBytes  = 128 << 20
	maxBackupAttempts = 3
	backupRetryDelay  = time.Second
)

// errRefused means that a node refused the request itself, so that no retry can succeed.
var errRefused = errors.New("request refused")

// seed is a node that is asked for the others.
type seed struct{ id, url string }

// httpSource is a Source that calls the nodes' HTTP API.
type httpSource struct {
	seeds         []seed
	token         string
	getPath       func(backuppb.ExportRequest_Step) string
	httpClient    *http.Client
	isSilentByURL map[string]bool
}

// CreateFromCluster backs up the cluster of file, and sets options.Source and options.ExportID.
// If a node fails meanwhile it starts again, after a call of onRetry.
func CreateFromCluster(ctx context.Context, file *client.ClusterFile, options CreateOptions, onRetry func(error)) (*Manifest, error) {
	httpClient, err := file.NewHTTPClient()
	if err != nil {
		return nil, err
	}
	defer httpClient.CloseIdleConnections()
	httpClient.Timeout = requestTimeout
	var seeds []seed
	for _, node := range file.Nodes {
		seeds = append(seeds, seed{node.ID, node.URL})
	}
	if options.Store == nil {
		options.Concurrency = nodeConcurrency
	}
	options.FailedNodes = &FailedNodes{}
	for attemptCount := 1; ; attemptCount++ {
		source := &httpSource{seeds: seeds, token: file.Token, getPath: export.GetPath, httpClient: httpClient, isSilentByURL: map[string]bool{}}
		options.Source, options.findSilentURLs, options.ExportID = source, source.findSilentURLs, rand.Uint64()
		manifest, err := Create(ctx, options)
		if err == nil || ctx.Err() != nil || errors.Is(err, errRefused) || attemptCount == maxBackupAttempts {
			return manifest, err
		}
		onRetry(err)
		options.Source.Sleep(ctx, backupRetryDelay)
	}
}

func (s *httpSource) GetUnixNanos() int64 { return time.Now().UnixNano() }

func (s *httpSource) Sleep(ctx context.Context, duration time.Duration) {
	delay.SleepFor(ctx, duration)
}

func (s *httpSource) Export(ctx context.Context, node *wire.NodeDescription, request *backuppb.ExportRequest) (*backuppb.ExportResponse, error) {
	if node != nil {
		return s.postStep(ctx, node.Url, request)
	}
	var failures []error
	var urls []string
	for _, next := range s.seeds {
		urls = append(urls, next.url)
	}
	isSilentByURL := s.findSilentURLs(ctx, urls)
	for _, next := range sortSilentLast(s.seeds, func(node seed) bool { return isSilentByURL[node.url] }) {
		response, err := s.postStep(ctx, next.url, request)
		if err == nil {
			return response, nil
		}
		failures = append(failures, fmt.Errorf("node %s: %w", next.id, err))
	}
	return nil, errors.Join(failures...)
}

func (s *httpSource) postStep(ctx context.Context, nodeURL string, request *backuppb.ExportRequest) (*backuppb.ExportResponse, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, nodeURL+s.getPath(request.Step), bytes.NewReader(wire.Marshal(request)))
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+s.token)
	httpResponse, err := s.httpClient.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	defer httpResponse.Body.Close()
	body := bytes.NewBuffer(make([]byte, 0, min(max(httpResponse.ContentLength, 0), maxResponseBytes)+bytes.MinRead))
	if _, err := body.ReadFrom(http.MaxBytesReader(nil, io.NopCloser(httpResponse.Body), maxResponseBytes)); err != nil {
		return nil, err
	}
	if status := httpResponse.StatusCode; status != http.StatusOK {
		var problem struct{ Detail string }
		_ = json.Unmarshal(body.Bytes(), &problem) // A proxy's answer has no detail.
		if err = fmt.Errorf("status %d: %s", status, problem.Detail); status/100 == 4 && status != http.StatusTooManyRequests {
			err = fmt.Errorf("%w with %w", errRefused, err)
		}
		return nil, err
	}
	response := &backuppb.ExportResponse{}
	return response, response.UnmarshalVTUnsafe(body.Bytes())
}
