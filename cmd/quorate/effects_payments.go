package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"time"

	"github.com/nivara-health/quorate/client"
)

type effectsPaymentsCommand struct {
	Key    string `arg:"" optional:"" help:"Only the payment with this idempotency key."`
	Status string `default:"all" enum:"all,pending,accepted,applied,declined,returned,final,unconfirmed" help:"Only payments with this status, or those whose look-ups confirm nothing: ${enum}."`
	Limit  uint   `default:"100" help:"Greatest number of payments; 0 lists all."`
	JSON   bool   `help:"Print JSON Lines."`
	outboxFlags
}

func (c *effectsPaymentsCommand) Run(ctx context.Context) error {
	return c.useOutboxes(ctx, func(selection *outboxSelection) (err error) {
		var payments table
		if !c.JSON {
			payments = newTable("PARTITION", "KEY", "EFFECT", "GATEWAY", "STATUS", "SINCE", "NEXT LOOK-UP", "DETAIL")
			defer func() { err = errors.Join(err, payments.Flush()) }()
		}
		var count uint
		var failures []error
		for payment, err := range selection.iteratePayments(ctx, c.Key) {
			switch {
			case err != nil:
				failures = append(failures, err)
				continue
			case c.Status != "all" && c.Status != payment.Status && (c.Status != "unconfirmed" || payment.UnconfirmedSince.IsZero()):
				continue
			}
			switch count++; {
			case c.Limit > 0 && count > c.Limit:
				fmt.Fprintf(os.Stderr, "Showing the first %d payments; raise --limit for more.\n", c.Limit)
				return errors.Join(failures...)
			case !c.JSON:
				addPaymentRow(payments, &payment)
			default:
				if err := printJSON(payment); err != nil {
					return err
				}
			}
		}
		if c.Key != "" && count == 0 && len(failures) == 0 {
			return fmt.Errorf("no payment that finishes later has the key %.64q and the status %s", c.Key, c.Status)
		}
		return errors.Join(failures...)
	})
}

func addPaymentRow(payments table, payment *client.Payment) {
	nextLookup, announcement := "-", ""
	if !payment.NextLookupAt.IsZero() {
		nextLookup = payment.NextLookupAt.Format(time.RFC3339)
	}
	if payment.AnnouncedStatus != "" {
		announcement = "an event states " + payment.AnnouncedStatus
	}
	payments.addRow(payment.Partition, payment.Key, payment.Effect, payment.Gateway, payment.Status,
		payment.ChangedAt.Format(time.RFC3339), nextLookup, cmp.Or(payment.Detail, announcement))
}

// iteratePayments yields all payments, or those with key. It yields an error for each outbox that does not answer.
func (s *outboxSelection) iteratePayments(ctx context.Context, key string) iter.Seq2[client.Payment, error] {
	return func(yield func(client.Payment, error) bool) {
		for _, partition := range s.partitions {
			for _, gateway := range s.listOutboxGateways(partition) {
				filter := client.PaymentFilter{Partition: partition.ID, Gateway: gateway, FirstKey: key, Limit: effectPageSize}
				if key != "" {
					filter.Limit = 1
				}
				for hasNextPage := true; hasNextPage; {
					page, err := s.client.ListPayments(ctx, filter)
					if err != nil && !yield(client.Payment{}, fmt.Errorf("the payments of partition %d are unknown: %w", partition.ID, err)) {
						return
					}
					for _, payment := range page {
						if filter.FirstKey = payment.Key + "0"; (key == "" || payment.Key == key) && !yield(payment, nil) {
							return
						}
					}
					hasNextPage = key == "" && len(page) > 0
				}
			}
		}
	}
}
