package checker

// With the fault "expiry", the rows of the module purchases expire within seconds beside the claims, while their IDs recur, old
// requests are repeated, and some payments finish later. The module records each broken promise in its rows, which this file reads.

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
)

const (
	faultExpiry = "expiry"
	// CheckExpiry is the name of the check of expired rows, their dependents and their payments.
	CheckExpiry = "expiry"

	purchasesModule    = "purchases"
	purchasesDirectory = "internal/testmodules/purchases"

	// The payments of buyer 0 finish later, and so keep their rows.
	buyerCount, purchaseIDCount = 8, 8
	purchaseRetention           = 2 * time.Second
	maxPurchaseInterval         = 60 * time.Millisecond
)

type purchase struct {
	BuyerID           string `json:"buyer_id"`
	SellerID          string `json:"seller_id"`
	PurchaseID        string `json:"purchase_id"`
	Serial            int    `json:"serial"`
	IssuedUnixSeconds int64  `json:"issued_unix_seconds"`
	HasAppeal         bool   `json:"has_appeal"`
	IsPaidLater       bool   `json:"is_paid_later"`
}

// makePurchase takes an index below buyerCount*purchaseIDCount.
func makePurchase(index int) purchase {
	return purchase{
		BuyerID: fmt.Sprintf("r%02d/U", index%buyerCount), SellerID: fmt.Sprintf("r%02d/S", index/buyerCount),
		PurchaseID: fmt.Sprint(index / buyerCount), IsPaidLater: index%buyerCount == 0,
	}
}

func isPurchasePayment(body []byte) bool { return strings.Contains(string(body), `"purchase_id"`) }

type expiryRun struct{ *runner }

func (r *runner) setUpExpiry(ctx context.Context) error {
	if !slices.Contains(r.Faults, faultExpiry) {
		return nil
	}
	r.expiry, r.recorder.history.Header.HasExpiry = &expiryRun{r}, true
	if err := r.deployFaultModule(ctx, &deployedModule{name: purchasesModule, directory: purchasesDirectory}); err != nil {
		return err
	}
	return r.expiry.setRetention(ctx, purchaseRetention)
}

func (e *expiryRun) setRetention(ctx context.Context, retention time.Duration) error {
	return runIndexed(ctx, e.cluster.PartitionCount, func(ctx context.Context, partition int) error {
		return retryUntilRecovered(ctx, func() error {
			setting := client.ExpirySetting{RetentionSeconds: int64(retention / time.Second), MaxFloor: time.Now().Add(-retention)}
			return e.cluster.Client.SetExpiry(ctx, partition, purchasesModule, setting)
		})
	})
}

func (e *expiryRun) sendPurchases(ctx, loadContext context.Context) {
	if e == nil {
		return
	}
	fault := &Fault{Name: faultExpiry, Start: e.recorder.getElapsed()}
	var purchases []purchase
	for delay.SleepFor(loadContext, rand.N(maxPurchaseInterval)) {
		if len(purchases) == 0 || rand.IntN(2) == 0 {
			added := makePurchase(rand.IntN(buyerCount * purchaseIDCount))
			added.Serial, added.HasAppeal, added.IssuedUnixSeconds = len(purchases)+1, rand.IntN(3) == 0, time.Now().Add(-rand.N(purchaseRetention)).Unix()
			purchases = append(purchases, added)
		}
		// The request is the newest one, or one whose row may have expired.
		selected := purchases[len(purchases)-1-rand.IntN(min(len(purchases), []int{1, 1, 30, 300}[rand.IntN(4)]))]
		if handler := []string{"buy", "buy_at_buyer", "close_appeal", ""}[rand.IntN(4)]; handler != "" {
			_ = e.submitCommand(ctx, CheckExpiry, client.Command{Module: purchasesModule, Name: handler, Request: selected}) // It reports a wrong answer itself.
		} else {
			_, _ = e.inspectPurchase(loadContext, []string{"inspect_purchase", "inspect_appeals"}[rand.IntN(2)], selected)
		}
	}
	fault.Detail = fmt.Sprintf("%d purchases", len(purchases))
	e.recordFault(fault)
}

// inspectPurchase reports a violation that the module has seen. hasRow is true if the purchase or its dependent is stored.
func (e *expiryRun) inspectPurchase(ctx context.Context, handler string, inspected purchase) (hasRow bool, _ error) {
	result, err := e.cluster.Client.Query(ctx, client.Query{Module: purchasesModule, Name: handler, Request: inspected})
	if err != nil {
		return false, err
	}
	var inspection struct {
		Violation   string `json:"violation"`
		HasPurchase bool   `json:"has_purchase"`
		HasShipment bool   `json:"has_shipment"`
	}
	encoded, err := result.GetJSON()
	if err == nil {
		err = json.Unmarshal(encoded, &inspection)
	}
	if err != nil || inspection.Violation != "" {
		e.addFinding(CheckExpiry, fmt.Sprintf("%s of %+v has found %q, with the error %v", handler, inspected, inspection.Violation, err))
	}
	return inspection.HasPurchase || inspection.HasShipment, nil
}

// verifyExpiry closes the appeals, and requires that only the rows of tracked payments remain. It then stops the deletions, so that the partitions become idle.
func (e *expiryRun) verifyExpiry(ctx context.Context) error {
	if e == nil {
		return nil
	}
	for index := range buyerCount * purchaseIDCount {
		command := client.Command{Module: purchasesModule, Name: "close_appeal", Request: makePurchase(index)}
		if err := retryUntilRecovered(ctx, func() error { return e.submitCommand(ctx, CheckExpiry, command) }); err != nil {
			return err
		}
	}
	for index := range buyerCount * purchaseIDCount {
		inspected := makePurchase(index)
		if err := retryUntilRecovered(ctx, func() error {
			hasRow, err := e.inspectPurchase(ctx, "inspect_purchase", inspected)
			if err == nil && hasRow && !inspected.IsPaidLater {
				return fmt.Errorf("purchase %+v or its shipment has not expired", inspected)
			} else if err == nil {
				_, err = e.inspectPurchase(ctx, "inspect_appeals", inspected)
			}
			return err
		}); err != nil {
			e.addFinding(CheckExpiry, err.Error())
			break
		}
	}
	if err := e.setRetention(ctx, 0); err != nil {
		return err
	}
	return retryUntilRecovered(ctx, func() error { return e.countExpiredRows(ctx) })
}

func (e *expiryRun) countExpiredRows(ctx context.Context) error {
	status, err := e.cluster.Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, partition := range status.Partitions {
		for _, expiry := range partition.Expiries {
			e.recorder.history.Header.ExpiredRowCount += int(expiry.ExpiredRowCount)
			if expiry.FailedRowCount > 0 {
				e.addFinding(CheckExpiry, fmt.Sprintf("the expiry handler has failed for %d rows of partition %d", expiry.FailedRowCount, partition.ID))
			}
		}
	}
	return nil
}

// checkExpiry checks that the gateway has paid no purchase twice. Each has one body. The live run checks the rows.
func (x *index) checkExpiry(result *CheckResult) {
	result.SubjectCount = x.Header.ExpiredRowCount
	x.checkSinglePayments(result, isPurchasePayment)
}
