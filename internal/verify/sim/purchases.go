package sim

// In some seeds, a module whose rows expire within seconds runs beside the others. Its IDs recur at once, an operator changes its
// version and its retention under load, and timers of a version that ignores the floor fire meanwhile. The module itself records
// each broken promise in its rows, so the checks hold in whatever history a rollback or a restore keeps.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	firstPurchaseSeed, purchaseSeedLimit = 13_000_000, 14_000_000

	purchasesDirectory = "internal/testmodules/purchases"
	purchasesModule    = "purchases"
	appealsTable       = "appeals"

	maxPurchaseInterval         = 80 * time.Millisecond
	maxPurchaseOperatorInterval = 600 * time.Millisecond
	purchaseRetention           = 2 * time.Second
	// The payments of buyer 0 finish later.
	buyerCount, sellerCount, purchaseIDCount = 3, 2, 4

	counterPurchaseExpired   = "outcome.purchase_expired"
	counterPurchaseAwaited   = "outcome.purchase_kept_for_later_payment"
	counterEarlierTimerWaits = "outcome.timer_of_version_without_expiry_waits"
)

var purchaseCounterNames = []string{counterPurchaseExpired, counterPurchaseAwaited, counterEarlierTimerWaits}

func isPurchaseSeed(seed uint64) bool {
	return combinesFeature(seed, featurePurchases) ||
		firstPurchaseSeed <= seed && seed < purchaseSeedLimit && version.CheckedExpiry.AppliesAt(getUpgradePlan(seed).initialVersion)
}

type purchase struct {
	BuyerID           string `json:"buyer_id"`
	SellerID          string `json:"seller_id"`
	PurchaseID        string `json:"purchase_id"`
	Serial            int    `json:"serial"`
	IssuedUnixSeconds int64  `json:"issued_unix_seconds"`
	HasAppeal         bool   `json:"has_appeal"`
	IsPaidLater       bool   `json:"is_paid_later"`
	DueUnixSeconds    int64  `json:"due_unix_seconds"`
}

type purchaseInspection struct {
	Violation   string
	TimerCount  int64 `json:"timer_count"`
	HasPurchase bool  `json:"has_purchase"`
	HasShipment bool  `json:"has_shipment"`
}

func isPurchasePayment(body []byte) bool { return strings.Contains(string(body), `"purchase_id"`) }

type purchaseWorkload struct {
	*simulation
	// codeHashes is empty in a seed without purchases. Its first version expires none, and its second lacks the appeals.
	codeHashes [][]byte
	purchases  []purchase
}

// makePurchase returns the purchase with an index below buyerCount*purchaseIDCount.
func makePurchase(index int) purchase {
	return purchase{
		BuyerID: fmt.Sprint("pb", index%buyerCount), SellerID: fmt.Sprint("ps", index/buyerCount%sellerCount),
		PurchaseID: fmt.Sprint(index / buyerCount), IsPaidLater: index%buyerCount == 0,
	}
}

// placePurchaseEntities precedes the start of the nodes.
func (p *purchaseWorkload) placePurchaseEntities() {
	for index := range buyerCount * purchaseIDCount {
		placed := makePurchase(index)
		p.cluster.Placement.NamedGroups[placed.BuyerID], p.cluster.Placement.NamedGroups[placed.SellerID] = p.drawPartition(), p.drawPartition()
	}
}

func removeAppeals(manifest *wire.Manifest) {
	manifest.Expiries = slices.DeleteFunc(manifest.Expiries, func(expiry *wire.TableExpiry) bool { return expiry.Table == appealsTable })
	for _, entityType := range manifest.EntityTypes {
		entityType.Tables = slices.DeleteFunc(entityType.Tables, func(table *wire.Table) bool { return table.Name == appealsTable })
	}
}

// renameHandlers takes pairs of an old and a new name. A handler is identified to the guest by its index.
func renameHandlers(manifest *wire.Manifest, names ...string) {
	renaming := strings.NewReplacer(names...)
	for _, handler := range manifest.Handlers {
		handler.Name = renaming.Replace(handler.Name)
	}
}

func removeScheduling(manifest *wire.Manifest) {
	renameHandlers(manifest, "buy_scheduled", "unused")
	manifest.Targets = nil
}

func (p *purchaseWorkload) deployVersion(changes ...func(*wire.Manifest)) {
	deployed := changeManifest(p.module.examples[purchasesModule], func(manifest *wire.Manifest) {
		for _, change := range changes {
			change(manifest)
		}
	})
	codeHash := p.waitForSuccess(p.createDeploymentOf(deployed)).CodeHash
	p.codeHashes, p.expiry.sendingCodeHashes = append(p.codeHashes, codeHash), append(p.expiry.sendingCodeHashes, codeHash)
}

// deployPurchases precedes every backup. Each scheduled purchase is also made at once, so its timer must pay nothing.
func (p *purchaseWorkload) deployPurchases() {
	p.deployVersion(removeAppeals, func(manifest *wire.Manifest) { manifest.Expiries = manifest.Expiries[:1] })
	for index := range buyerCount * purchaseIDCount / 2 {
		scheduled := p.addPurchase(index)
		scheduled.HasAppeal, scheduled.DueUnixSeconds = false, scheduled.IssuedUnixSeconds+int64(p.drawDuration(faultPeriod).Seconds())
		p.waitForSuccess(p.createPurchaseCommand("schedule_purchase", scheduled))
		p.waitForSuccess(p.createPurchaseCommand("buy", scheduled))
	}
	p.deployVersion(removeAppeals, removeScheduling)
	p.deployVersion(removeScheduling)
}

func (p *purchaseWorkload) addPurchase(index int) purchase {
	added := makePurchase(index)
	added.Serial, added.HasAppeal = len(p.purchases)+1, p.drawChance(0.3)
	added.IssuedUnixSeconds = time.Unix(0, p.GetUnixNanos()).Add(-p.drawDuration(purchaseRetention)).Unix()
	p.purchases = append(p.purchases, added)
	return added
}

func (p *purchaseWorkload) encodePurchase(handlerName string, request purchase) *wire.Command {
	encoded, err := json.Marshal(request)
	p.require(err == nil, "purchases: encode a request: %v", err)
	return p.encodeCommand(p.module.examples[purchasesModule], handlerName, string(encoded))
}

func (p *purchaseWorkload) createPurchaseCommand(handlerName string, request purchase) *wire.Request {
	command := p.encodePurchase(handlerName, request)
	command.Id = p.generateID(0)
	return wrapCommand(command)
}

func (p *purchaseWorkload) createPurchaseSetting(partition group.ID, retention time.Duration) *wire.Request {
	return p.expiry.createModuleSetting(purchasesModule, partition, retention, time.Unix(0, p.GetUnixNanos()).Add(-retention))
}

func (p *purchaseWorkload) startPurchases() {
	p.reference.scheduleRepeatedly(maxPurchaseInterval, p.sendPurchaseRequest)
	p.reference.scheduleRepeatedly(maxPurchaseOperatorInterval, p.changeVersionOrRetention)
}

func (p *purchaseWorkload) changeVersionOrRetention() {
	request := p.createPurchaseSetting(p.drawPartition(), drawElement(p.random, 0, purchaseRetention, purchaseRetention, purchaseRetention))
	index := drawElement(p.random, 0, 1, 2, 2)
	if p.drawChance(0.25) {
		request = &wire.Request{Operation: &wire.Request_Deploy{Deploy: &wire.DeployRequest{OperationId: p.generateID(0), CodeHash: p.codeHashes[index]}}}
	}
	p.sendRequest(drawElement(p.random, p.machines...), request, func(response *wire.Response) {
		p.require(request.GetDeploy() == nil || index > 0 || response.Code != wire.Code_CODE_OK, "purchases: the module has rolled back to a version that expires none")
	})
}

func (p *purchaseWorkload) sendPurchaseRequest() {
	handlerName := drawElement(p.random, "buy", "buy", "buy_at_buyer", "buy_at_buyer", "close_appeal", "inspect_purchase", "inspect_appeals")
	selected := drawElement(p.random, p.purchases[max(len(p.purchases)-drawElement(p.random, 10, 1000), 0):]...)
	if strings.HasPrefix(handlerName, "buy") && p.drawChance(0.7) {
		selected = p.addPurchase(p.random.IntN(buyerCount * purchaseIDCount))
	}
	request := p.createPurchaseCommand(handlerName, selected)
	if strings.HasPrefix(handlerName, "inspect") {
		request = wrapQuery(request.GetCommand(), false)
	}
	p.sendRequest(drawElement(p.random, p.machines...), request, func(response *wire.Response) {
		p.require(response.Rejection == nil || strings.Contains(response.Rejection.Message, "table is not in the manifest"),
			"purchases: %s has failed: %s", handlerName, response.Rejection.GetMessage())
		// Until it halts, a partition may show its half of a transaction that an uneven rollback has discarded.
		if request.GetQuery() != nil && response.Code == wire.Code_CODE_OK && response.Rejection == nil && p.mode != ModeUnevenRollback {
			p.decodeInspection(selected, response)
		}
	})
}

func (p *purchaseWorkload) decodeInspection(inspected purchase, response *wire.Response) (inspection purchaseInspection) {
	encoded, err := schema.DecodeToJSON(p.module.examples[purchasesModule].schema.GetHandler("inspect_purchase").Result, response.Result)
	err = cmp.Or(err, json.Unmarshal(encoded, &inspection))
	p.require(err == nil && response.Rejection == nil && inspection.Violation == "",
		"purchases: the inspection of %+v has found %q, with the rejection %v and the error %v", inspected, inspection.Violation, response.Rejection, err)
	return inspection
}

func (p *purchaseWorkload) inspectPurchase(handlerName string, index int) purchaseInspection {
	inspected := makePurchase(index)
	return p.decodeInspection(inspected, p.waitForSuccess(wrapQuery(p.encodePurchase(handlerName, inspected), false)))
}

// finishTimers deploys a version that can run the timers that wait. It precedes the count of the executed sends.
func (p *purchaseWorkload) finishTimers() {
	if len(p.codeHashes) == 0 {
		return
	}
	p.waitUntil("the answers to all deployments", func() bool {
		return !slices.ContainsFunc(p.machines, func(m *machine) bool { return m.pendingDeploymentCount > 0 })
	})
	for buyer := range buyerCount {
		p.counts[counterEarlierTimerWaits] += uint64(p.inspectPurchase("inspect_purchase", buyer).TimerCount)
	}
	p.deployVersion(func(manifest *wire.Manifest) {
		renameHandlers(manifest, "buy_scheduled", "unused", "buy_from_timer", "buy_scheduled")
	})
	for buyer := range buyerCount {
		p.waitUntil("the timers of purchases", func() bool { return p.inspectPurchase("inspect_purchase", buyer).TimerCount == 0 })
	}
}

// verifyPurchases requires that no partition has halted, and that every intent has its result. Once the appeals are closed, only a tracked payment keeps a row.
func (p *purchaseWorkload) verifyPurchases() {
	if len(p.codeHashes) == 0 {
		return
	}
	p.expiry.enableDeletions()
	for partition := range p.cluster.Placement.GetPartitionCount() {
		p.waitForSuccess(p.createPurchaseSetting(group.ID(partition), purchaseRetention))
	}
	for index := range buyerCount * purchaseIDCount {
		p.inspectPurchase("inspect_appeals", index)
		p.waitForSuccess(p.createPurchaseCommand("close_appeal", makePurchase(index)))
		if makePurchase(index).IsPaidLater {
			if p.inspectPurchase("inspect_purchase", index).HasPurchase {
				p.counts[counterPurchaseAwaited]++
			}
			continue
		}
		p.waitUntil(fmt.Sprintf("the expiry of purchase %+v", makePurchase(index)), func() bool {
			inspection := p.inspectPurchase("inspect_purchase", index)
			return !inspection.HasPurchase && !inspection.HasShipment
		})
		p.inspectPurchase("inspect_appeals", index)
		p.counts[counterPurchaseExpired]++
	}
}
