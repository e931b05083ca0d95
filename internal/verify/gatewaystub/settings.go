package gatewaystub

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
)

// Settings are the bank's faults. The zero value has none.
type Settings struct {
	// Down answers every call with 503.
	Down bool `json:"down"`
	// DropResponsePercent of the calls are executed and logged, but not answered.
	DropResponsePercent float64 `json:"drop_response_percent"`
	// LatencyMilliseconds pass between the arrival of a call and its execution.
	LatencyMilliseconds float64 `json:"latency_ms"`
	// RequestsPerSecond limits payouts and look-ups together; 0 is no limit.
	RequestsPerSecond float64 `json:"requests_per_second"`
	// KeyRetentionMilliseconds is the age at which a key pays again; 0 is never.
	KeyRetentionMilliseconds float64 `json:"key_retention_ms"`
	// DeclinePercent of the new payouts are declined.
	DeclinePercent float64 `json:"decline_percent"`
	// CachedErrorPercent of the remaining ones move money, but store and answer 500.
	CachedErrorPercent float64 `json:"cached_error_percent"`
	// UnpaidCachedErrorPercent of the remaining ones store and answer 500 without moving money.
	UnpaidCachedErrorPercent float64 `json:"unpaid_cached_error_percent"`

	// ACH accepts the payouts that are not declined, with 202, instead of moving money at once.
	ACH bool `json:"ach"`
	// SettleAfterMilliseconds is the age at which an accepted payout is applied; 0 is never.
	SettleAfterMilliseconds float64 `json:"settle_after_ms"`
	// ReturnPercent of the payouts that are applied in that way are returned ReturnAfterMilliseconds later.
	ReturnPercent           float64 `json:"return_percent"`
	ReturnAfterMilliseconds float64 `json:"return_after_ms"`
	// DropEventPercent of the events are not sent, and DuplicateEventPercent are sent once more.
	DropEventPercent      float64 `json:"drop_event_percent"`
	DuplicateEventPercent float64 `json:"duplicate_event_percent"`
}

// mergeUpdate returns s with the fields that the JSON object update names.
func (s Settings) mergeUpdate(update []byte) (Settings, error) {
	decoder := json.NewDecoder(bytes.NewReader(update))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&s); err != nil {
		return s, fmt.Errorf("decode settings: %w", err)
	}
	for _, field := range []struct {
		name           string
		value, maximum float64
	}{
		{"drop_response_percent", s.DropResponsePercent, 100},
		{"latency_ms", s.LatencyMilliseconds, 3.6e6},
		{"requests_per_second", s.RequestsPerSecond, 1e9},
		{"key_retention_ms", s.KeyRetentionMilliseconds, 1e15},
		{"decline_percent", s.DeclinePercent, 100},
		{"cached_error_percent", s.CachedErrorPercent, 100},
		{"unpaid_cached_error_percent", s.UnpaidCachedErrorPercent, 100},
		{"settle_after_ms", s.SettleAfterMilliseconds, 1e12},
		{"return_percent", s.ReturnPercent, 100},
		{"return_after_ms", s.ReturnAfterMilliseconds, 1e12},
		{"drop_event_percent", s.DropEventPercent, 100},
		{"duplicate_event_percent", s.DuplicateEventPercent, 100},
	} {
		if field.value < 0 || field.value > field.maximum {
			return s, fmt.Errorf("%s is %v; expected 0 to %.0f", field.name, field.value, field.maximum)
		}
	}
	return s, nil
}

// UpdateSettings changes the named fields of Settings, by their JSON names, in the stub at baseURL.
func UpdateSettings(ctx context.Context, baseURL string, fields map[string]any) error {
	return postDocument(ctx, baseURL+controlPath, fields)
}

func postDocument(ctx context.Context, url string, document any) error {
	body, err := json.Marshal(document)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxControlBytes))
		return fmt.Errorf("gateway stub answered status %d: %s", response.StatusCode, bytes.TrimSpace(message))
	}
	return nil
}
