package gatewaystub

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	// DefaultAddress is where Run listens if Options.Address is empty.
	DefaultAddress = "127.0.0.1:7099"
	// PayoutsPath receives payouts and look-ups.
	PayoutsPath = "/v1/payouts"

	// CallLogURLPath serves the call log.
	CallLogURLPath = "/calls"

	controlPath     = "/control"
	maxControlBytes = 4096
	readTimeout     = 30 * time.Second
	idleTimeout     = 2 * time.Minute
)

// Options configures Run.
type Options struct {
	// Address is the host and port to listen on.
	Address string
	// DataDirectory holds the call log, from which the keys are restored. Run creates it.
	DataDirectory string
	// ShardURLs, if set, are the base URLs of all stubs of one bank. This stub is the one at ShardIndex.
	ShardURLs  []string
	ShardIndex int
	// IsACH is the initial Settings.ACH. Events go to WebhookURLs, with a signature by the secret in WebhookSecretFile.
	IsACH             bool
	WebhookURLs       []string
	WebhookSecretFile string
	Logger            *slog.Logger
	// OnListen, if set, receives the base URL once the keys are restored.
	OnListen func(url string)
}

// Run serves the stub until ctx ends, and then returns nil; or until the call log fails.
func Run(ctx context.Context, options Options) error {
	shards, err := newShardSet(options.ShardURLs, options.ShardIndex)
	if err != nil {
		return err
	}
	defer shards.transport.CloseIdleConnections()
	// Listening first keeps a second stub with the same options from truncating the first one's log.
	listener, err := net.Listen("tcp", cmp.Or(options.Address, DefaultAddress))
	if err != nil {
		return err
	}
	defer listener.Close()
	serveContext, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	logger := cmp.Or(options.Logger, slog.Default())
	s := &server{shards: shards, logger: logger, stop: stop}
	if err := s.openLog(options.DataDirectory); err != nil {
		return fmt.Errorf("open the call log: %w", err)
	}
	defer s.log.file.Close()
	s.bank.Settings.ACH, options.Logger = options.IsACH, logger
	go s.advancePayouts(serveContext, &options)

	httpServer := &http.Server{
		Handler: s.newHandler(), ReadTimeout: readTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	defer httpServer.Close()
	url := "http://" + listener.Addr().String()
	logger.Info("gateway stub is listening", "url", url, "key_count", len(s.bank.answers))
	go func() { stop(httpServer.Serve(listener)) }()
	if options.OnListen != nil {
		options.OnListen(url)
	}
	<-serveContext.Done()
	if cause := context.Cause(serveContext); !errors.Is(cause, context.Cause(ctx)) {
		return cause
	}
	return nil
}

type server struct {
	log    *fileLog
	shards *shardSet
	logger *slog.Logger
	stop   func(cause error)

	mutex sync.Mutex
	bank  *Bank
}

// openLog opens the call log in dataDirectory, and restores the bank from it.
func (s *server) openLog(dataDirectory string) error {
	if err := os.MkdirAll(dataDirectory, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dataDirectory, CallLogName), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	s.log = &fileLog{file: file}
	s.bank = NewBank(s.log, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	err = s.log.restoreCalls(func(call *Call, location Location) error {
		s.bank.RestoreCall(call, location)
		return s.shards.checkOwnership(call)
	})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return nil
}

func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+PayoutsPath, s.handleCall)
	mux.HandleFunc("POST "+StatusPath, s.handleStatus)
	mux.HandleFunc("POST "+BulkPath, s.handleBulkCall)
	mux.HandleFunc("GET "+PayoutsPath, s.handleCall)
	mux.HandleFunc("GET "+PaymentsPath, s.handleListing)
	mux.HandleFunc("POST "+controlPath, s.handleControl)
	mux.HandleFunc("GET "+CallLogURLPath, s.handleCallLog)
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	return s.shards.rejectMisdirected(mux)
}

func readRequest(httpRequest *http.Request) Request {
	request := Request{IsLookup: httpRequest.Method != http.MethodPost}
	var err error
	if request.IsLookup {
		request.Key = httpRequest.URL.Query().Get("idempotency_key")
	} else {
		request.Key = httpRequest.Header.Get("Idempotency-Key")
		if request.Body, err = io.ReadAll(io.LimitReader(httpRequest.Body, MaxBodyBytes+1)); err != nil {
			request.Fault = "the body is incomplete"
		}
	}
	if notAfter := httpRequest.Header.Get("Not-After"); notAfter != "" {
		if request.NotAfter, err = time.Parse(time.RFC3339, notAfter); err != nil {
			request.NotAfter, err = http.ParseTime(notAfter)
		}
		if err != nil {
			request.Fault = "Not-After must be an RFC 3339 time or an HTTP date"
		}
	}
	return request
}

func (s *server) handleCall(writer http.ResponseWriter, httpRequest *http.Request) {
	request := readRequest(httpRequest)
	if owner := s.shards.findOwner(request.Key); owner != s.shards.ownIndex && request.Fault == "" {
		s.shards.forwardCall(writer, httpRequest, owner, request.Body)
		return
	}
	response := s.executeCalls(ParseRequest(request))[0]
	if response.Dropped {
		panic(http.ErrAbortHandler)
	}
	writer.Header().Set("Content-Type", "application/json")
	if response.Replayed {
		writer.Header().Set("Idempotent-Replayed", "true")
	}
	writer.WriteHeader(response.Status)
	_, _ = writer.Write(response.Body)
}

// executeCalls returns once calls are in the log file. Like a real bank, it continues if the caller
// disconnects. It aborts the HTTP handler if the log fails.
func (s *server) executeCalls(calls ...*PendingCall) []Response {
	s.mutex.Lock()
	var latency time.Duration
	for _, call := range calls {
		s.bank.BeginCall(call, time.Now())
		latency = max(latency, call.Latency)
	}
	if latency > 0 {
		s.mutex.Unlock()
		time.Sleep(latency)
		s.mutex.Lock()
	}
	responses := make([]Response, len(calls))
	var err error
	for index := 0; index < len(calls) && err == nil; index++ {
		responses[index], err = s.bank.FinishCall(calls[index], time.Now())
	}
	size := s.log.getSize()
	s.mutex.Unlock()
	if err == nil {
		err = s.log.flushTo(size)
	}
	if err != nil {
		s.stop(fmt.Errorf("call log: %w", err))
		// net/http closes the connection without a response.
		panic(http.ErrAbortHandler)
	}
	return responses
}

func (s *server) handleControl(writer http.ResponseWriter, request *http.Request) {
	update, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxControlBytes))
	var settings Settings
	if err == nil {
		s.mutex.Lock()
		if settings, err = s.bank.Settings.mergeUpdate(update); err == nil {
			s.bank.Settings = settings
		}
		s.mutex.Unlock()
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(settings)
}
