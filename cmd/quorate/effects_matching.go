package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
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
	// isPaused is true if any partition has paused the gateway.
	isPaused bool
	// otherHeldGateways is sorted. The hold of any gateway stops the payments through all.
	otherHeldGateways []string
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
		summary.addPartition(gateway, partition.Outboxes)
	}
	return summary, nil
}

func (s *holdSummary) addPartition(gateway string, outboxes []client.Outbox) {
	for _, outbox := range outboxes {
		if outbox.Gateway == gateway {
			s.addOutbox(outbox)
		} else if index, found := slices.BinarySearch(s.otherHeldGateways, outbox.Gateway); !found && outbox.Hold != nil {
			s.otherHeldGateways = slices.Insert(s.otherHeldGateways, index, outbox.Gateway)
		}
	}
}

func (s *holdSummary) addOutbox(outbox client.Outbox) {
	s.isPaused = s.isPaused || outbox.Paused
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
	stages := []client.HoldStage{client.HoldComparing, client.HoldAwaitingRelease, client.HoldReleasing}
	if slices.Index(stages, outbox.Hold.Stage) < slices.Index(stages, s.hold.Stage) {
		s.hold.Stage = outbox.Hold.Stage
	}
	s.hold.Causes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.hold.Causes, outbox.Hold.Causes))))
	s.hold.NeedsStatement = s.hold.NeedsStatement || outbox.Hold.NeedsStatement
	s.hold.RefusesCommands = s.hold.RefusesCommands || outbox.Hold.RefusesCommands
}

func (s *holdSummary) describe() string {
	if s.hold == nil && len(s.otherHeldGateways) > 0 {
		return "it has no hold, but " + s.describeOtherHolds()
	} else if s.hold == nil {
		return "payments are not held"
	}
	reason := "the gateway's listing has not been matched yet; that waits for request_timeout, and the nodes log any further delay"
	switch {
	case s.hold.RefusesCommands && s.openCount > 0:
		reason = "commands are refused too while 'quorate effects lost' has an open deploy or unreadable decision; deal with it as its detail says"
		if s.hold.NeedsStatement {
			reason += ", and then " + s.describeStatement()
		}
	case s.hold.NeedsStatement:
		reason = s.describeStatement()
	case s.hold.Stage == client.HoldAwaitingRelease:
		reason = "check 'quorate effects lost', repeat what was lost, and then run 'quorate effects release'"
	case s.hold.Stage == client.HoldReleasing && s.openCount > 0:
		reason = fmt.Sprintf("%d lost payments or decisions are open; see 'quorate effects lost'. The decisions come first: "+
			"repeat those that must hold, and close them with 'quorate effects acknowledge --decisions'", s.openCount)
	case s.hold.Stage == client.HoldReleasing:
		reason = "the release is in progress; the nodes log any delay"
	}
	return fmt.Sprintf("payments are held on %d partitions%s: %s", s.partitionCount, describeCauses(s.hold), reason)
}

func (s *holdSummary) describeStatement() string {
	return fmt.Sprintf("'quorate effects match' needs the gateway's statement from %s to %s",
		s.hold.StatementSince.Format(time.RFC3339Nano), s.hold.StatementUntil.Format(time.RFC3339Nano))
}

// describeEnd says what follows the end of gateway's hold.
func (s *holdSummary) describeEnd(gateway string) string {
	if s.isPaused {
		return fmt.Sprintf("Gateway %s is still paused: no effect is sent, looked up or listed for review until 'quorate effects resume'.", gateway)
	}
	if len(s.otherHeldGateways) > 0 {
		return fmt.Sprintf("Gateway %s has no hold, but %s; see 'quorate effects lost'.", gateway, s.describeOtherHolds())
	}
	return fmt.Sprintf("Payments through gateway %s resume.", gateway)
}

func (s *holdSummary) describeOtherHolds() string {
	return "its payments wait for the hold of gateway " + strings.Join(s.otherHeldGateways, " and ")
}

func (s *holdSummary) needsOperator() bool {
	return s.hold.NeedsStatement || s.hold.Stage == client.HoldAwaitingRelease
}

func describeCauses(hold *client.PaymentHold) string {
	if len(hold.Causes) == 0 {
		return ""
	}
	return " (" + strings.Join(hold.Causes, ", ") + ")"
}

// waitForHold returns once the hold has ended or isFinal accepts it, or after holdWaitTimeout.
func waitForHold(ctx context.Context, clusterClient *client.Client, gateway string, isFinal func(holdSummary) bool) (holdSummary, error) {
	for deadline := time.Now().Add(holdWaitTimeout); ; {
		summary, err := readHolds(ctx, clusterClient, gateway)
		if err != nil || summary.hold == nil || isFinal(summary) || time.Now().After(deadline) || !delay.SleepFor(ctx, holdPollPeriod) {
			return summary, err
		}
	}
}

// requireNoHold takes the results of waitForHold. Its error describes a hold that remains.
func requireNoHold(summary holdSummary, err error) error {
	if err == nil && summary.hold != nil {
		return errors.New(summary.describe())
	}
	return err
}

// newOpenDetector reports that records have stayed open for longer than a module needs to accept them, or matching to open the command gate.
func newOpenDetector() func(holdSummary) bool {
	const stableTime = 10 * time.Second
	openCount, changeTime := uint64(0), time.Now()
	return func(summary holdSummary) bool {
		if summary.openCount != openCount || summary.hold.Stage != client.HoldReleasing && !summary.hold.RefusesCommands {
			openCount, changeTime = summary.openCount, time.Now()
		}
		return openCount > 0 && time.Since(changeTime) > stableTime
	}
}

// waitForUnaidedRelease returns an error if the release needs an operator.
func waitForUnaidedRelease(ctx context.Context, clusterClient *client.Client, gateway string) error {
	staysOpen := newOpenDetector()
	return requireNoHold(waitForHold(ctx, clusterClient, gateway, func(summary holdSummary) bool {
		return summary.needsOperator() || staysOpen(summary)
	}))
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
	Keys      []string `arg:"" optional:"" help:"Keys, as 'effects lost' shows them."`
	Decisions bool     `help:"Close every open lost decision, once you have repeated those that must hold. The lost payments stay."`
	All       bool     `help:"Acknowledge every lost payment and decision."`
	Booked    bool     `help:"Close the open payments, which you have booked with the module's own commands, and the open decisions."`
	Note      string   `placeholder:"TEXT" help:"Reason, which the audit log records."`
	gatewayNameFlags
}

func (c *effectsAcknowledgeCommand) Run(ctx context.Context) error {
	if selections := []bool{len(c.Keys) > 0, c.Decisions, c.All}; len(slices.DeleteFunc(selections, func(isSet bool) bool { return !isSet })) != 1 {
		return newUsageError("expected either keys, --decisions or --all")
	}
	return c.useOneGateway(ctx, func(clusterClient *client.Client) error {
		if len(c.Keys) == 0 {
			records, err := listLostPayments(ctx, clusterClient, c.Gateway, false)
			if err == nil {
				c.Keys, err = c.selectKeys(records)
			}
			if err != nil {
				return err
			}
		}
		for keys := range slices.Chunk(c.Keys, client.MaxAcknowledgedKeyCount) {
			acknowledgement := client.Acknowledgement{Keys: keys, Booked: c.Booked || c.Decisions, Note: c.Note}
			if err := clusterClient.AcknowledgeLostPayments(ctx, c.Gateway, acknowledgement); err != nil {
				return err
			}
		}
		fmt.Printf("Acknowledged %d lost payments or decisions of gateway %s.\n", len(c.Keys), c.Gateway)
		return nil
	})
}

// selectKeys returns those of --decisions or --all.
func (c *effectsAcknowledgeCommand) selectKeys(records []client.LostPayment) (keys []string, _ error) {
	openDecisionCount, hasUnofferedPayment := 0, false
	for _, record := range records {
		isOpen := record.State == "open"
		if isOpen && record.IsDecision {
			openDecisionCount++
		}
		hasUnofferedPayment = hasUnofferedPayment || isOpen && record.Detail == ""
		if c.All || isOpen && record.IsDecision {
			keys = append(keys, record.Key)
		}
	}
	// No payment is offered to its module while a decision is open, so a release cannot help.
	if c.All && openDecisionCount > 0 && (hasUnofferedPayment || !c.Booked) {
		return nil, fmt.Errorf("%d lost decisions are open; repeat those that must hold, and close them with "+
			"'quorate effects acknowledge --decisions'; then run 'quorate effects release'", openDecisionCount)
	}
	return keys, nil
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
		summary, err := waitForHold(ctx, clusterClient, c.Gateway, func(summary holdSummary) bool { return summary.hold.Stage != client.HoldComparing })
		if err == nil && summary.hold != nil && summary.hold.Stage != client.HoldComparing {
			fmt.Printf("Matched the statement. Gateway %s: %s.\n", c.Gateway, summary.describe())
			return nil
		}
		if err := requireNoHold(summary, err); err != nil {
			return err
		}
		fmt.Println("Matched the statement.", summary.describeEnd(c.Gateway))
		return nil
	})
}

// describeMatching returns the parts of a partition's state that concern the matching of outbox.
func describeMatching(outbox client.Outbox) (description string) {
	if hold := outbox.Hold; hold != nil && len(hold.Causes) > 0 {
		description = fmt.Sprintf("; %s is held until 'quorate effects release'%s", outbox.Gateway, describeCauses(hold))
	} else if hold != nil {
		description = fmt.Sprintf("; %s is held until its payments are matched", outbox.Gateway)
	}
	if outbox.Hold != nil && outbox.Hold.RefusesCommands {
		description += "; commands wait for 'quorate effects lost' to have no open deployment"
	}
	if outbox.LostPaymentCount > 0 || outbox.LostDecisionCount > 0 {
		description += fmt.Sprintf("; %d lost payments and %d lost decisions need an operator", outbox.LostPaymentCount, outbox.LostDecisionCount)
	}
	return description
}
