// Package httpgateway implements executor.Client over HTTP/1.1.
//
// It does not use http.Transport, which repeats a request that has an
// Idempotency-Key when a reused connection fails, and passes every call through
// three goroutines. Here one goroutine owns a connection and makes its calls.
package httpgateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/webhook"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

const (
	// reloadPeriod is the interval between readings of a gateway's files.
	reloadPeriod = time.Second
	// reloadTimeout bounds the wait for a reading, which a hung mount can block for good.
	reloadTimeout = 3 * time.Second
)

var errReloadTimeout = fmt.Errorf("reading the files takes over %v", reloadTimeout)

// Client is a pool of connections, at most as large as the count of concurrent calls.
type Client struct {
	// GetUnixNanos reads the wall clock of Call.SendByUnixNanos. Replace it only before the first call.
	GetUnixNanos func() int64
	// MaxConnectionCount is divided equally among the gateways, and then among their URLs. Set it before AddGateways.
	MaxConnectionCount int
	// SelectProxy defaults to http.ProxyFromEnvironment. Replace it only before AddGateways.
	SelectProxy  func(*http.Request) (*url.URL, error)
	gatewayCount int

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	// reloadSemaphores admit one reading for each gateway name, so that an older one never replaces a newer one.
	reloadSemaphores map[string]chan struct{}

	mutex sync.Mutex
	// profiles holds the current profile of each gateway, by name.
	profiles map[string]*profile
}

// job is a call with its callback.
type job struct {
	call     executor.Call
	keyHash  keyHash
	deadline time.Time
	done     func(executor.Reply)
	// mustDial is true if dispatchJobs has counted a dial for the job.
	mustDial bool
}

// New returns a Client without connections.
func New() *Client {
	ctx, cancel := context.WithCancel(context.Background())
	return &Client{
		GetUnixNanos: func() int64 { return time.Now().UnixNano() }, MaxConnectionCount: math.MaxInt, SelectProxy: http.ProxyFromEnvironment,
		ctx: ctx, cancel: cancel, profiles: map[string]*profile{},
	}
}

// Close aborts the calls in flight and closes every connection.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.running.Wait()
}

// AddGateways reads the files of gateways, and reads them again until Close. A
// file that later becomes unreadable or invalid leaves its last content in use.
func (c *Client) AddGateways(gateways []config.Gateway, logger *slog.Logger) error {
	c.gatewayCount, c.reloadSemaphores = len(gateways), map[string]chan struct{}{}
	for index := range gateways {
		c.reloadSemaphores[gateways[index].Name] = make(chan struct{}, 1)
	}
	for index := range gateways {
		gateway := &gateways[index]
		if err := c.reloadProfile(gateway); err != nil {
			return fmt.Errorf("gateway %s: %w", gateway.Name, err)
		}
		if gateway.BearerTokenFile+gateway.HeadersFile+gateway.CertificateFile+gateway.AuthorityFile+gateway.WebhookSecretFile != "" {
			c.running.Go(func() { c.watchFiles(gateway, logger.With("gateway", gateway.Name)) })
		}
	}
	return nil
}

func (c *Client) watchFiles(gateway *config.Gateway, logger *slog.Logger) {
	ticker := time.NewTicker(reloadPeriod)
	defer ticker.Stop()
	reported := c.getProfile(gateway)
	for hasFailed := false; ; {
		select {
		case <-c.ctx.Done():
			return
		case <-ticker.C:
		}
		err := c.reloadWithTimeout(gateway)
		if err != nil && !hasFailed && c.ctx.Err() == nil {
			logger.Error("cannot load the gateway's credentials; the previous ones stay in use", "error", err)
		} else if current := c.getProfile(gateway); current != reported {
			reported = current
			logger.Info("loaded new credentials for the gateway")
		}
		hasFailed = err != nil
	}
}

// ReloadCredentials implements executor.CredentialReloader.
func (c *Client) ReloadCredentials(gateway *config.Gateway, done func()) {
	go func() {
		_ = c.reloadWithTimeout(gateway) // watchFiles reports errors and changes.
		done()
	}()
}

// reloadWithTimeout leaves a blocked reading running. It takes effect if it ever returns.
func (c *Client) reloadWithTimeout(gateway *config.Gateway) error {
	ctx, cancel := context.WithTimeoutCause(c.ctx, reloadTimeout, errReloadTimeout)
	defer cancel()
	semaphore, result := c.reloadSemaphores[gateway.Name], make(chan error, 1)
	select {
	case semaphore <- struct{}{}:
		go func() {
			result <- c.reloadProfile(gateway)
			<-semaphore
		}()
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// reloadProfile replaces the profile of gateway if its files have changed. The old profile's connections time out.
func (c *Client) reloadProfile(gateway *config.Gateway) error {
	files, err := readCredentialFiles(gateway)
	if current := c.getProfile(gateway); err != nil || current != nil && current.files == files {
		return err
	}
	created, err := newProfile(gateway, files, c.MaxConnectionCount/c.gatewayCount, c.SelectProxy)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.profiles[gateway.Name] = created
	return nil
}

func (c *Client) getProfile(gateway *config.Gateway) *profile {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.profiles[gateway.Name]
}

// GetScope implements executor.Client, for a gateway that AddGateways has accepted.
func (c *Client) GetScope(gateway *config.Gateway) uint64 { return c.getProfile(gateway).scope }

// FindWebhook returns the gateway with name and the current secrets of its events, or nothing.
func (c *Client) FindWebhook(name string) (*config.Gateway, webhook.Secrets) {
	if current := c.getProfile(&config.Gateway{Name: name}); current != nil {
		return current.gateway, current.webhookSecrets
	}
	return nil, nil
}

// StartCall implements executor.Client.
func (c *Client) StartCall(call executor.Call, done func(executor.Reply)) {
	next := job{call: call, keyHash: hashKey(call.Key), deadline: time.Now().Add(call.Timeout), done: done}
	if err := c.assignJob(next); err != nil {
		done(executor.Reply{NotSent: true, Err: err})
	}
}

func (c *Client) assignJob(next job) error {
	if strings.ContainsFunc(next.call.Key, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return errors.New("idempotency key has a character outside visible ASCII")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.ctx.Err(); err != nil {
		return err
	}
	current := c.profiles[next.call.Gateway.Name]
	if current == nil || next.call.Scope != 0 && next.call.Scope != current.scope {
		return errors.New("the call's credentials are not loaded")
	}
	target := current.sendEndpoint
	switch {
	case next.call.ReceiveLines != nil:
		target = current.bulkEndpoint
	case next.call.ListQuery != "":
		target = current.listEndpoint
	case next.call.IsLookup:
		target = current.lookupEndpoint
	}
	target.waiting = append(target.waiting, next)
	c.dispatchJobs(target)
	return nil
}
