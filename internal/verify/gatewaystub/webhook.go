package gatewaystub

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

const (
	// StatusPath takes an Event, and gives its payout that status.
	StatusPath = PayoutsPath + "/status"

	achTickPeriod      = 50 * time.Millisecond
	webhookWorkerCount = 32
	// An event that finds maxQueuedEventCount before it is dropped, as is one that no URL has taken in maxWebhookRoundCount rounds.
	maxQueuedEventCount  = 1 << 18
	maxWebhookRoundCount = 30
	webhookRetryDelay    = time.Second
	webhookTimeout       = 15 * time.Second
)

// GenerateWebhookSecret returns the content of a secret file.
func GenerateWebhookSecret() string {
	return "whsec_" + base64.StdEncoding.EncodeToString([]byte(rand.Text())) + "\n"
}

// NewWebhookRequest returns the request of an event, signed as Standard Webhooks defines it with the first secret in secretPath.
func NewWebhookRequest(ctx context.Context, url, secretPath string, body []byte) (*http.Request, error) {
	content, err := os.ReadFile(secretPath)
	if err != nil {
		return nil, err
	}
	line, _, _ := strings.Cut(strings.TrimSpace(string(content)), "\n")
	secret, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(line), "whsec_"))
	if err != nil {
		return nil, fmt.Errorf("%s does not begin with whsec_ and base64", secretPath)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	id, timestamp, signer := fmt.Sprintf("evt_%.12x", sha256.Sum256(body)), strconv.FormatInt(time.Now().Unix(), 10), hmac.New(sha256.New, secret)
	signer.Write(append([]byte(id+"."+timestamp+"."), body...))
	request.Header = http.Header{
		"Content-Type": {"application/json"}, "Webhook-Id": {id}, "Webhook-Timestamp": {timestamp},
		"Webhook-Signature": {"v1," + base64.StdEncoding.EncodeToString(signer.Sum(nil))},
	}
	return request, nil
}

// queuedEvent has failed in roundCount rounds.
type queuedEvent struct {
	Event
	roundCount int
}

// webhookSender posts each event to one URL after another, until one answers 2xx.
type webhookSender struct {
	options *Options
	client  http.Client
	queue   chan queuedEvent
}

func (w *webhookSender) addEvent(event queuedEvent) {
	select {
	case w.queue <- event:
	default:
	}
}

func (w *webhookSender) sendEvents(ctx context.Context, urlIndex int) {
	for urls := w.options.WebhookURLs; ; {
		var event queuedEvent
		select {
		case <-ctx.Done():
			return
		case event = <-w.queue:
		}
		body, _ := json.Marshal(event.Event) // Strings always encode.
		err := w.postEvent(ctx, urls[urlIndex%len(urls)], body)
		for attemptCount := 1; err != nil && attemptCount < len(urls); attemptCount++ {
			urlIndex++
			err = w.postEvent(ctx, urls[urlIndex%len(urls)], body)
		}
		if event.roundCount++; err != nil && event.roundCount < maxWebhookRoundCount {
			time.AfterFunc(webhookRetryDelay, func() { w.addEvent(event) })
		} else if err != nil {
			w.options.Logger.Warn("dropped an event", "key", event.Key, "error", err)
		}
	}
}

func (w *webhookSender) postEvent(ctx context.Context, url string, body []byte) error {
	request, err := NewWebhookRequest(ctx, url, w.options.WebhookSecretFile, body)
	if err != nil {
		return err
	}
	response, err := w.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxControlBytes) // The connection is then reused.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s answered status %d", url, response.StatusCode)
	}
	return nil
}

// advancePayouts returns when ctx ends. It sends an event only once its change is in the log file.
func (s *server) advancePayouts(ctx context.Context, options *Options) {
	transport := &http.Transport{MaxIdleConnsPerHost: webhookWorkerCount}
	defer transport.CloseIdleConnections()
	sender := &webhookSender{options: options, client: http.Client{Transport: transport, Timeout: webhookTimeout}}
	if len(options.WebhookURLs) > 0 {
		sender.queue = make(chan queuedEvent, maxQueuedEventCount)
		for index := range webhookWorkerCount {
			go sender.sendEvents(ctx, index)
		}
	}
	for ticks := time.Tick(achTickPeriod); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		s.mutex.Lock()
		events, err := s.bank.AdvancePayouts(time.Now())
		s.mutex.Unlock()
		if err := errors.Join(err, s.log.flushTo(s.log.getSize())); err != nil {
			s.stop(fmt.Errorf("call log: %w", err))
			return
		}
		for _, event := range events {
			sender.addEvent(queuedEvent{Event: event})
		}
	}
}

func (s *server) handleStatus(writer http.ResponseWriter, request *http.Request) {
	var event Event
	if json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxControlBytes)).Decode(&event) != nil {
		http.Error(writer, "expected a JSON object with idempotency_key and status", http.StatusBadRequest)
		return
	}
	s.mutex.Lock()
	err := s.bank.ChangeStatus("", event.Key, event.Status, time.Now())
	s.mutex.Unlock()
	if err = errors.Join(err, s.log.flushTo(s.log.getSize())); errors.Is(err, ErrStatusConflict) {
		http.Error(writer, err.Error(), http.StatusConflict)
	} else if err != nil {
		http.Error(writer, "cannot use the call log", http.StatusInternalServerError)
	}
}

// ChangeStatus settles, declines or returns a payout in the stub at baseURL.
func ChangeStatus(ctx context.Context, baseURL, key string, status Outcome) error {
	return postDocument(ctx, baseURL+StatusPath, Event{key, status})
}
