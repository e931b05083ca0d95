package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/gatewaystub"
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
	providerIDs, settledCents, failedCents := make([]string, len(payouts)), make([]int64, len(payouts)), make([]int64, len(payouts))
	var senders errgroup.Group
	for senderIndex := range dispatchConcurrency {
		senders.Go(func() error {
			for index := senderIndex; index < len(payouts); index += dispatchConcurrency {
				isApplied, err := c.sendPayout(ctx, httpClient, &payouts[index])
				if err != nil {
					return err
				}
				if providerIDs[index] = payouts[index].ProviderID; isApplied {
					settledCents[index] = payouts[index].AmountCents
				} else {
					failedCents[index] = payouts[index].AmountCents
				}
			}
			return nil
		})
	}
	if err := senders.Wait(); err != nil {
		return 0, err
	}
	_, err = transaction.Exec(ctx, "SELECT record_payouts($1, $2, $3)", providerIDs, settledCents, failedCents)
	return len(payouts), err
}

func (c *dispatchCommand) sendPayout(ctx context.Context, httpClient *http.Client, payout *payout) (isApplied bool, err error) {
	body, _ := json.Marshal(payout) // Strings and an integer always encode.
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, c.GatewayURL+gatewaystub.PayoutsPath, bytes.NewReader(body))
	if err != nil {
		return false, err
	}
	httpRequest.Header.Set("Idempotency-Key", payout.Key)
	httpResponse, err := httpClient.Do(httpRequest)
	if err != nil {
		return false, err
	}
	_, err = io.Copy(io.Discard, httpResponse.Body)
	if status := httpResponse.StatusCode; status != http.StatusOK && status != http.StatusPaymentRequired {
		err = fmt.Errorf("the gateway's status is %d, expected 200 or 402", status)
	}
	return httpResponse.StatusCode == http.StatusOK, errors.Join(err, httpResponse.Body.Close())
}
