package sim

// In some seeds, the claims example runs beside the other modules, and its claims expire. Its service dates are days, so an operator
// raises the floor through a calendar of the year before, in which a day passes every calendarDayDuration. The retention is a few
// seconds. Log time is thus months ahead of the floor, as after a jump of the clock, and only the operator may move the floor by days.

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
)

const (
	firstExpirySeed, expirySeedLimit = 6_000_000, 7_000_000

	claimsDirectory = "examples/claims"
	claimsModule    = "claims"

	calendarDayDuration   = 400 * time.Millisecond
	calendarDayCount      = 360
	maxClaimInterval      = 60 * time.Millisecond
	maxExpirySetInterval  = 300 * time.Millisecond
	expiringMemberCount   = 4
	expiringClaimIDCount  = 4
	expiringProviderCount = 3
	// unreissuedProvider gets only submissions, so its failed payouts stay until the end.
	unreissuedProvider = 0
)

var calendarStart = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

func isExpirySeed(seed uint64) bool {
	return combinesFeature(seed, featureExpiry) ||
		firstExpirySeed <= seed && seed < expirySeedLimit
}

// expiringClaim names what may be submitted only once.
type expiringClaim struct {
	MemberID    string `json:"member_id"`
	ClaimID     string `json:"claim_id"`
	ServiceDate string `json:"service_date"`
}

type claimSubmission struct {
	expiringClaim
	provider    int
	billedCents int64
	// receiptTime is 0 unless the claim was accepted.
	receiptTime time.Duration
}

type expiryWorkload struct {
	*simulation
	// codeHashes is empty in a seed without expiry. Its first version has no expiry handler.
	codeHashes  [][]byte
	submissions []*claimSubmission
	startTime   time.Duration
	// maxFloorOffsetNanos has, by module, the greatest floor that the operator has confirmed, less the elapsed time at that request.
	maxFloorOffsetNanos map[string]int64
	// statementStart is the earliest start of a statement that has no expired key.
	statementStart time.Time
	// executedSendCount counts the sends to the versions in sendingCodeHashes, which include those of the purchases.
	sendingCodeHashes [][]byte
	executedSendCount uint64
}

func formatExpiringMember(index int) string   { return fmt.Sprint("xm", index) }
func formatExpiringProvider(index int) string { return fmt.Sprint("xp", index) }

// placeExpiringEntities precedes the start of the nodes.
func (e *expiryWorkload) placeExpiringEntities() {
	partitions := e.cluster.Placement.NamedGroups
	for index := range expiringProviderCount {
		partitions[formatExpiringProvider(index)] = e.drawPartition()
	}
	for index := range expiringMemberCount {
		partition := e.drawPartition()
		for e.isLeftWithoutSetting(partition) {
			partition = e.drawPartition()
		}
		partitions[formatExpiringMember(index)] = partition
	}
}

// isLeftWithoutSetting selects, in half of the seeds, a partition without members that learns of the floor only from attempts.
func (e *expiryWorkload) isLeftWithoutSetting(partition group.ID) bool {
	return e.seed%2 == 1 && partition == e.cluster.Placement.NamedGroups[formatExpiringProvider(1)]
}

// deployClaims precedes every fault. The module reads its caller, so it needs protocol 4.
func (e *expiryWorkload) deployClaims() {
	example := e.module.examples[claimsModule]
	earlier := changeManifest(example, func(manifest *wire.Manifest) { manifest.Expiries, manifest.ExpiringKeyTypes = nil, nil })
	for _, deployed := range []*compiledModule{earlier, example, changeManifest(example, e.indexes.addClaimIndexes)} {
		e.codeHashes = append(e.codeHashes, e.waitForSuccess(e.createDeploymentOf(deployed)).CodeHash)
	}
	e.sendingCodeHashes = append(e.sendingCodeHashes, e.codeHashes...)
	for index := range expiringMemberCount {
		e.runCommand("enroll_member", fmt.Sprintf(`{"member_id":%q,"deductible_cents":0,"coinsurance_percent":0,"out_of_pocket_max_cents":0,
			"coverage_start":"2025-01-01","coverage_end":"2027-12-31"}`, formatExpiringMember(index)))
	}
	for index := range expiringProviderCount {
		e.runCommand("register_provider", fmt.Sprintf(`{"provider_id":%q,"bank_account":"A"}`, formatExpiringProvider(index)))
	}
}

func (e *expiryWorkload) createRequest(handlerName, requestJSON string) *wire.Request {
	command := e.encodeCommand(e.module.examples[claimsModule], handlerName, requestJSON)
	command.Id = e.generateID(0)
	return wrapCommand(command)
}

func (e *expiryWorkload) runCommand(handlerName, requestJSON string) {
	rejection := e.waitForSuccess(e.createRequest(handlerName, requestJSON)).Rejection
	e.require(rejection == nil, "expiry: %s was rejected with %v", handlerName, rejection)
}

// runQuery returns the code of a rejection, or "".
func (e *expiryWorkload) runQuery(handlerName, requestJSON string, destination any) string {
	example := e.module.examples[claimsModule]
	response := e.waitForSuccess(wrapQuery(e.encodeCommand(example, handlerName, requestJSON), false))
	encoded, err := schema.DecodeToJSON(example.schema.GetHandler(handlerName).Result, response.Result)
	if err == nil {
		err = json.Unmarshal(encoded, destination)
	}
	e.require(err == nil, "expiry: decode the result of %s: %v", handlerName, err)
	return response.Rejection.GetCode()
}

// startExpiringClaims leaves some time for claims whose keys have no date.
func (e *expiryWorkload) startExpiringClaims() {
	e.startTime = e.GetElapsed() + e.drawDuration(3*time.Second)
	e.reference.scheduleRepeatedly(maxClaimInterval, e.sendClaimCommand)
	e.reference.scheduleRepeatedly(maxExpirySetInterval, e.sendOperatorRequest)
}

func (e *expiryWorkload) getCalendarDay(offsetDays int) time.Time {
	return calendarStart.AddDate(0, 0, min(int(max(e.GetElapsed()-e.startTime, 0)/calendarDayDuration), calendarDayCount)+offsetDays)
}

func (e *expiryWorkload) createSetting(partition group.ID, retention time.Duration, maxFloor time.Time) *wire.Request {
	return e.createModuleSetting(claimsModule, partition, retention, maxFloor)
}

func (e *expiryWorkload) createModuleSetting(module string, partition group.ID, retention time.Duration, maxFloor time.Time) *wire.Request {
	if e.maxFloorOffsetNanos == nil {
		e.maxFloorOffsetNanos = map[string]int64{}
	}
	e.maxFloorOffsetNanos[module] = max(e.maxFloorOffsetNanos[module], maxFloor.UnixNano()-int64(e.GetElapsed()))
	return wrapOperation(partition, &wire.EffectOperation{
		OperationId: e.generateID(0), Action: wire.EffectAction_EFFECT_ACTION_SET_EXPIRY,
		Expiry: &wire.ExpirySetting{Module: module, RetentionNanos: int64(retention), MaxFloorUnixNanos: maxFloor.UnixNano()},
	})
}

// sendOperatorRequest addresses one partition, so that the floors differ by days.
func (e *expiryWorkload) sendOperatorRequest() {
	if e.GetElapsed() < e.startTime {
		return
	}
	if !e.drawChance(0.05) {
		partition := e.drawPartition()
		if e.isLeftWithoutSetting(partition) {
			return
		}
		request := e.createSetting(partition, drawElement(e.random, 0, 2*time.Second, 2*time.Second, 8*time.Second), e.getCalendarDay(0))
		e.sendRequest(drawElement(e.random, e.machines...), request, func(*wire.Response) {})
		return
	}
	index := e.random.IntN(len(e.codeHashes))
	request := &wire.Request{Operation: &wire.Request_Deploy{Deploy: &wire.DeployRequest{OperationId: e.generateID(0), CodeHash: e.codeHashes[index]}}}
	e.sendRequest(drawElement(e.random, e.machines...), request, func(response *wire.Response) {
		e.require(index > 0 || response.Code != wire.Code_CODE_OK, "expiry: the module has rolled back to a version that ignores the floor")
		if strings.Contains(response.Message, "without an expiry handler") {
			e.require(index == 0, "expiry: a rollback was refused: %s", response.Message)
			e.counts[counterExpiryRollbackRefused]++
		}
	})
}

// sendClaimCommand often repeats an earlier claim under a new command ID, as clients do after a loss, and sometimes for another provider.
func (e *expiryWorkload) sendClaimCommand() {
	sent := &claimSubmission{
		expiringClaim: expiringClaim{
			formatExpiringMember(e.random.IntN(expiringMemberCount)), fmt.Sprint("c", e.random.IntN(expiringClaimIDCount)),
			e.getCalendarDay(e.random.IntN(4) - 1).Format(time.DateOnly),
		},
		provider: e.random.IntN(expiringProviderCount), billedCents: 1 + e.random.Int64N(1000),
	}
	handlerName := drawElement(e.random, "submit_claim", "submit_claim", "submit_claim", "submit_claim", "replace_claim", "reverse_claim", "reissue_payouts")
	if len(e.submissions) > 0 && (handlerName != "submit_claim" || e.drawChance(0.5)) {
		earlier := drawElement(e.random, e.submissions[max(len(e.submissions)-drawElement(e.random, 5, 50, 500), 0):]...)
		if sent.expiringClaim = earlier.expiringClaim; !e.drawChance(0.2) {
			sent.provider = earlier.provider
		}
		if handlerName == "submit_claim" {
			sent.billedCents = earlier.billedCents
		}
	}
	if sent.provider == unreissuedProvider {
		handlerName = "submit_claim"
	}
	fields := fmt.Sprintf(`"provider_id":%q`, formatExpiringProvider(sent.provider))
	if handlerName != "reissue_payouts" {
		fields += fmt.Sprintf(`,"member_id":%q,"claim_id":%q`, sent.MemberID, sent.ClaimID)
	}
	if handlerName == "submit_claim" || handlerName == "replace_claim" {
		fields += fmt.Sprintf(`,"service_date":%q,"lines":[{"procedure_code":"TEST","billed_cents":%d}]`, sent.ServiceDate, sent.billedCents)
	}
	e.sendRequest(drawElement(e.random, e.machines...), e.createRequest(handlerName, "{"+fields+"}"), func(response *wire.Response) {
		code := response.Rejection.GetCode()
		e.logger.Debug(handlerName, "request", fields, "code", response.Code, "rejection", code)
		// A key that is emitted again is such a rejection.
		e.require(!execution.IsRuntimeRejection(code), "expiry: %s has failed: %s", handlerName, response.Rejection.GetMessage())
		if code == "filing_limit" {
			e.counts[counterFilingLimit]++
		}
		if response.Code == wire.Code_CODE_OK && code == "" && handlerName == "submit_claim" {
			sent.receiptTime, e.submissions = e.GetElapsed(), append(e.submissions, sent)
		}
	})
}
