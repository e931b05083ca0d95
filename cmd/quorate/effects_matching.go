package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
)

const (
	// holdWaitTimeout is how long a command waits for a matching that needs no operator.
	holdWaitTimeout = time.Minute
	holdPollPeriod  = 250 * time.Millisecond
)

// holdSummary combines the holds of one gateway. Its hold is nil if there is none.
type holdSummary struct {
	hold           *client.PaymentHold
	partitionCount int
	openCount      uint64
}

func readHolds(ctx context.Context, clusterClient *client.Client, gateway string) (summary holdSummary, err error) {
	status, err := clusterClient.GetStatus(ctx)
	if err != nil {
		return summary, err
	}
	for _, partition := range status.Partitions {
		if partition.Error != "" {
			return summary, fmt.Errorf("the hold of partition %d is unknown: %s", partition.ID, partition.Error)
		}
		for _, outbox := range partition.Outboxes {
			if outbox.Gateway == gateway {
				summary.addOutbox(outbox)
			}
		}
	}
	return summary, nil
}

func (s *holdSummary) addOutbox(outbox client.Outbox) {
	if s.openCount += outbox.OpenLostPaymentCount; outbox.Hold == nil {
		return
	}
	if s.partitionCount++; s.hold == nil {
		s.hold = outbox.Hold
	}
	if outbox.Hold.StatementSince.Before(s.hold.StatementSince) {
		s.hold.StatementSince = outbox.Hold.StatementSince
	}
	if outbox.Hold.StatementUntil.After(s.hold.StatementUntil) {
		s.hold.StatementUntil = outbox.Hold.StatementUntil
	}
}

func (s *holdSummary) describe() string {
	if s.hold == nil {
		return "payments are not held"
	}
	reason := "the gateway's listing has not been matched yet; the nodes log why"
	if s.openCount > 0 {
		reason = fmt.Sprintf("%d lost payments are open; see 'quorate effects lost'", s.openCount)
	} else if s.hold.NeedsStatement {
		reason = fmt.Sprintf("'quorate effects match' needs the gateway's statement from %s to %s",
			s.hold.StatementSince.Format(time.RFC3339Nano), s.hold.StatementUntil.Format(time.RFC3339Nano))
	}
	return fmt.Sprintf("payments are held on %d partitions: %s", s.partitionCount, reason)
}

// waitForRelease returns an error that describes the hold if isFinal accepts it, or after holdWaitTimeout.
func waitForRelease(
	ctx context.Context,
	clusterClient *client.Client,
	gateway string,
	isFinal func(holdSummary) bool,
) error {
	for deadline := time.Now().Add(holdWaitTimeout); ; {
		summary, err := readHolds(ctx, clusterClient, gateway)
		if err != nil || summary.hold == nil {
			return err
		}
		if isFinal(summary) || time.Now().After(deadline) || !delay.SleepFor(ctx, holdPollPeriod) {
			return errors.New(summary.describe())
		}
	}
}

// newOpenDetector reports that payments have stayed open for longer than a module needs to accept them.
func newOpenDetector() func(holdSummary) bool {
	const stableTime = 5 * time.Second
	openCount, changeTime := uint64(0), time.Now()
	return func(summary holdSummary) bool {
		if summary.openCount != openCount {
			openCount, changeTime = summary.openCount, time.Now()
		}
		return openCount > 0 && time.Since(changeTime) > stableTime
	}
}

// waitForUnaidedRelease returns an error if the release needs an operator.
func waitForUnaidedRelease(ctx context.Context, clusterClient *client.Client, gateway string) error {
	staysOpen := newOpenDetector()
	return waitForRelease(ctx, clusterClient, gateway, func(summary holdSummary) bool {
		return summary.hold.NeedsStatement || staysOpen(summary)
	})
}

func listLostPayments(
	ctx context.Context,
	clusterClient *client.Client,
	gateway string,
	includesAcknowledged bool,
) ([]client.LostPayment, error) {
	var payments []client.LostPayment
	for cursor := ""; ; {
		page, err := clusterClient.ListLostPayments(ctx, gateway, cursor)
		if err != nil {
			return nil, err
		}
		for _, payment := range page.Payments {
			if includesAcknowledged || !payment.Acknowledged {
				payments = append(payments, payment)
			}
		}
		if cursor = page.NextCursor; cursor == "" {
			return payments, nil
		}
	}
}

type effectsLostCommand struct {
	All  bool `help:"Include the acknowledged and the resubmitted payments."`
	JSON bool `help:"Print JSON Lines."`
	gatewayNameFlags
}

func (c *effectsLostCommand) Run(ctx context.Context) error {
	return c.useGateways(ctx, func(clusterClient *client.Client, gateways []string) error {
		var payments []client.LostPayment
		for _, gateway := range gateways {
			listed, err := listLostPayments(ctx, clusterClient, gateway, c.All)
			if err != nil {
				return err
			}
			payments = append(payments, listed...)
		}
		if err := c.printPayments(payments); err != nil {
			return err
		}
		for _, gateway := range gateways {
			summary, err := readHolds(ctx, clusterClient, gateway)
			if err != nil {
				return err
			}
			fmt.Fprintf(os.Stderr, "Gateway %s: %s.\n", gateway, summary.describe())
		}
		return nil
	})
}

func (c *effectsLostCommand) printPayments(payments []client.LostPayment) error {
	if c.JSON {
		for _, payment := range payments {
			if err := printJSON(payment); err != nil {
				return err
			}
		}
		return nil
	}
	rows := newTable("KEY", "GATEWAY", "HISTORY HAS", "STATE", "DETAIL", "BODY")
	for _, payment := range payments {
		history := "nothing"
		if payment.HasOtherBody {
			history = "another body"
		}
		rows.addRow(fmt.Sprintf("%q", payment.Key), payment.Gateway, history, payment.State, payment.Detail, string(payment.Body))
	}
	return rows.Flush()
}

type effectsAcknowledgeCommand struct {
	Keys []string `arg:"" optional:"" help:"Keys, as 'effects lost' shows them."`
	All  bool     `help:"Acknowledge every lost payment."`
	Held string   `placeholder:"send|decline" help:"For an open payment: what to do with the held effects."`
	Note string   `placeholder:"TEXT" help:"Reason, which the audit log records."`
	gatewayNameFlags
}

func (c *effectsAcknowledgeCommand) Run(ctx context.Context) error {
	if c.All == (len(c.Keys) > 0) {
		return newUsageError("expected either keys or --all")
	}
	return c.useOneGateway(ctx, func(clusterClient *client.Client) error {
		if c.All {
			payments, err := listLostPayments(ctx, clusterClient, c.Gateway, false)
			if err != nil {
				return err
			}
			for _, payment := range payments {
				c.Keys = append(c.Keys, payment.Key)
			}
		}
		for keys := range slices.Chunk(c.Keys, client.MaxAcknowledgedKeyCount) {
			acknowledgement := client.Acknowledgement{Keys: keys, HeldIntents: c.Held, Note: c.Note}
			if err := clusterClient.AcknowledgeLostPayments(ctx, c.Gateway, acknowledgement); err != nil {
				return err
			}
		}
		fmt.Printf("Acknowledged %d lost payments of gateway %s.\n", len(c.Keys), c.Gateway)
		return nil
	})
}

type effectsMatchCommand struct {
	Statement string `arg:"" help:"JSON file with all the gateway's payments of the period that 'effects lost' names."`
	gatewayNameFlags
}

func (c *effectsMatchCommand) Run(ctx context.Context) error {
	statement, err := os.ReadFile(c.Statement)
	if err != nil {
		return err
	}
	return c.useOneGateway(ctx, func(clusterClient *client.Client) error {
		if err := clusterClient.SupplyStatement(ctx, c.Gateway, statement); err != nil {
			return err
		}
		if err := waitForRelease(ctx, clusterClient, c.Gateway, newOpenDetector()); err != nil {
			return err
		}
		fmt.Printf("Matched the statement. Payments through gateway %s resume.\n", c.Gateway)
		return nil
	})
}

// describeMatching returns the parts of a partition's state that concern the matching of outbox.
func describeMatching(outbox client.Outbox) (description string) {
	if outbox.Hold != nil {
		description = fmt.Sprintf("; %s is held until its payments are matched", outbox.Gateway)
	}
	if outbox.LostPaymentCount > 0 {
		description += fmt.Sprintf("; %d lost payments need an operator", outbox.LostPaymentCount)
	}
	return description
}
