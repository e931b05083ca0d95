package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

const (
	dispatcherCount   = 4
	dispatchBatchSize = 512
	// dispatchConcurrency bounds the gateway calls in flight of one dispatcher.
	dispatchConcurrency = 32
	// dispatchInterval is the wait after a batch that was not full.
	dispatchInterval = 50 * time.Millisecond
)

// dispatchCommand delivers PostgreSQL's outbox. It is a process of its own, so that it runs on the nodes' CPUs as Quorate's executor does.
type dispatchCommand struct {
	DatabaseURL string `arg:""`
	GatewayURL  string `arg:""`
	Bulk        bool   `help:"Send each batch in one bulk call."`
}

// payout is a row of the outbox, and the body of its gateway call.
type payout struct {
	Key         string `json:"-"`
	ClaimID     string `json:"claim_id"`
	MemberID    string `json:"member_id"`
	ProviderID  string `json:"provider_id"`
	BankAccount string `json:"bank_account"`
	AmountCents int64  `json:"amount_cents"`
}

func (c *dispatchCommand) Run(ctx context.Context) error {
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: dispatcherCount * dispatchConcurrency}}
	dispatchers, ctx := errgroup.WithContext(ctx)
	for range dispatcherCount {
		dispatchers.Go(func() error {
			connection, err := pgx.Connect(ctx, c.DatabaseURL)
			for err == nil {
				var payoutCount int
				err = pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) (err error) {
					payoutCount, err = c.deliverBatch(ctx, transaction, httpClient)
					return err
				})
				if payoutCount < dispatchBatchSize {
					time.Sleep(dispatchInterval)
				}
			}
			return err
		})
	}
	return dispatchers.Wait()
}

// deliverBatch removes payouts from the outbox, sends them and records their results. If transaction aborts, they are sent again.
func (c *dispatchCommand) deliverBatch(ctx context.Context, transaction pgx.Tx, httpClient *http.Client) (payoutCount int, err error) {
	rows, _ := transaction.Query(ctx, `DELETE FROM outbox
		WHERE ctid = ANY (ARRAY(SELECT ctid FROM outbox ORDER BY command_id LIMIT $1 FOR UPDATE SKIP LOCKED))
		RETURNING command_id::text, claim_id, member_id, provider_id, bank_account, amount`, dispatchBatchSize)
	payouts, err := pgx.CollectRows(rows, pgx.RowToStructByPos[payout])
	if err != nil || len(payouts) == 0 {
		return 0, err
	}
	send := c.sendSingleCalls
	if c.Bulk {
		send = c.sendBulkCall
	}
	statuses, err := send(ctx, httpClient, payouts)
	if err != nil {
		return 0, err
	}
	providerIDs := make([]string, len(payouts))
	settledCents, failedCents := make([]int64, len(payouts)), make([]int64, len(payouts))
	for index, status := range statuses {
		switch providerIDs[index] = payouts[index].ProviderID; status {
		case http.StatusOK:
			settledCents[index] = payouts[index].AmountCents
		case http.StatusPaymentRequired:
			failedCents[index] = payouts[index].AmountCents
		default:
			return 0, fmt.Errorf("the gateway's status is %d, expected 200 or 402", status)
		}
	}
	_, err = transaction.Exec(ctx, "SELECT record_payouts($1, $2, $3)", providerIDs, settledCents, failedCents)
	return len(payouts), err
}

// sendSingleCalls returns the HTTP status of each of payouts.
func (c *dispatchCommand) sendSingleCalls(ctx context.Context, client *http.Client, payouts []payout) ([]int, error) {
	statuses := make([]int, len(payouts))
	var senders errgroup.Group
	for senderIndex := range dispatchConcurrency {
		senders.Go(func() (err error) {
			for index := senderIndex; index < len(payouts) && err == nil; index += dispatchConcurrency {
				body, _ := json.Marshal(&payouts[index]) // Strings and an integer always encode.
				header := http.Header{"Idempotency-Key": {payouts[index].Key}}
				statuses[index], _, err = postBody(ctx, client, c.GatewayURL+gatewaystub.PayoutsPath, header, body)
			}
			return err
		})
	}
	return statuses, senders.Wait()
}

// sendBulkCall returns the HTTP status of each of payouts, which is 0 if the answer has no line for it.
func (c *dispatchCommand) sendBulkCall(ctx context.Context, client *http.Client, payouts []payout) ([]int, error) {
	type line struct {
		Key  string  `json:"idempotency_key"`
		Body *payout `json:"body"`
	}
	var request bytes.Buffer
	indexByKey := make(map[string]int, len(payouts))
	for index := range payouts {
		indexByKey[payouts[index].Key] = index
		_ = json.MarshalWrite(&request, &line{payouts[index].Key, &payouts[index]}) // It always encodes.
		request.WriteByte('\n')
	}
	_, answer, err := postBody(ctx, client, c.GatewayURL+gatewaystub.BulkPath, http.Header{}, request.Bytes())
	statuses := make([]int, len(payouts))
	for encoded := range bytes.Lines(answer) {
		var element struct {
			Key    string `json:"idempotency_key"`
			Status int    `json:"http_status"`
		}
		if err := json.Unmarshal(encoded, &element); err != nil {
			return nil, fmt.Errorf("decode the bulk answer: %w", err)
		}
		if index, found := indexByKey[element.Key]; found {
			statuses[index] = element.Status
		}
	}
	return statuses, err
}

func postBody(ctx context.Context, client *http.Client, url string, header http.Header, body []byte) (
	status int, answer []byte, err error,
) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header = header
	response, err := client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	answer, err = io.ReadAll(response.Body)
	return response.StatusCode, answer, errors.Join(err, response.Body.Close())
}
