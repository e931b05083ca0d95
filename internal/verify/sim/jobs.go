package sim

// In some seeds, the billing module runs beside the others. Its clients start jobs, and add, delete and move charges meanwhile.
// An operator pauses and cancels the jobs, holds their callers, and rolls the module back to a version without them. Each visit counts itself in a row.

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	firstJobSeed, jobSeedLimit = 9_000_000, 10_000_000

	billingDirectory = "internal/testmodules/billing"
	billingModule    = "billing"

	billingAccountCount = 4
	billingPayeeCount   = 2
	// Each account has this many permanent charges of each payee. The first account has one more, which every visit rejects.
	permanentChargeCount = 3
	rejectedKeyPrefix    = "rejected"
	// In odd seeds, each run of the job pay fails for some permanent charges until after the next is due.
	overdueChargeDelaySeconds = 5

	// The invariants read every row after each entry, so the load ends early in the seeds whose faults last for minutes.
	jobLoadDuration        = 25 * time.Second
	maxChargeInterval      = 250 * time.Millisecond
	maxJobStartInterval    = 3 * time.Second
	maxJobOperatorInterval = time.Second
)

func isJobSeed(seed uint64) bool {
	return combinesFeature(seed, featureJobs) ||
		firstJobSeed <= seed && seed < jobSeedLimit && version.Jobs.AppliesAt(getUpgradePlan(seed).initialVersion)
}

type jobWorkload struct {
	*simulation
	// codeHashes is empty in a seed without jobs. Its first version has none.
	codeHashes [][]byte
	// keys has each job that a client has tried to start.
	keys []placement.JobKey
	// payKey is the last recurring job.
	payKey            placement.JobKey
	loadEndTime       time.Duration
	addedChargeCount  int
	executedSendCount uint64
}

func formatBillingAccount(index int) string { return fmt.Sprint("ba", index) }
func formatBillingPayee(index int) string   { return fmt.Sprint("bp", index) }

// deployBilling precedes every backup.
func (j *jobWorkload) deployBilling() {
	example := j.module.examples[billingModule]
	manifest := example.schema.Manifest.CloneVT()
	manifest.Jobs, manifest.Targets, manifest.Indexes = nil, nil, nil
	earlier := &compiledModule{artifact: example.artifact.CloneVT(), program: example.program}
	earlier.artifact.Manifest = wire.Marshal(manifest)
	for _, deployed := range []*compiledModule{earlier, example, example} {
		j.codeHashes = append(j.codeHashes, j.waitForSuccess(j.createDeploymentOf(deployed)).CodeHash)
	}
	requests := []*wire.Request{j.createCharges(0, 0, rejectedKeyPrefix, 1, 0, 0)}
	for index := range billingAccountCount * billingPayeeCount {
		requests = append(requests, j.createPermanentCharges(index/billingPayeeCount, index%billingPayeeCount, 0))
	}
	for _, request := range requests {
		j.require(j.waitForSuccess(request).Rejection == nil, "jobs: put_charges was rejected")
	}
}

func (j *jobWorkload) createRequest(handlerName, format string, arguments ...any) *wire.Request {
	command := j.encodeCommand(j.module.examples[billingModule], handlerName, fmt.Sprintf(format, arguments...))
	command.Id = j.generateID(0)
	return wrapCommand(command)
}

// createCharges gives the charges a random rank, so that it moves existing ones in the index.
func (j *jobWorkload) createCharges(account, payee int, keyPrefix string, count, amountCents, invalidMillis int) *wire.Request {
	delaySeconds := 0
	if j.seed%2 == 1 && account == 1 && keyPrefix == formatPermanentPrefix(0) {
		delaySeconds = overdueChargeDelaySeconds
	}
	return j.createRequest("put_charges",
		`{"account_id":%q,"payee_id":%q,"key_prefix":%q,"count":%d,"amount_cents":%d,"rank":%d,"invalid_millis":%d,"pay_delay_seconds":%d}`,
		formatBillingAccount(account), formatBillingPayee(payee), keyPrefix, count, amountCents, 1+j.random.IntN(100), invalidMillis, delaySeconds)
}

func formatPermanentPrefix(payee int) string { return fmt.Sprint("permanent", payee, "-") }

func (j *jobWorkload) createPermanentCharges(account, payee, invalidMillis int) *wire.Request {
	return j.createCharges(account, payee, formatPermanentPrefix(payee), permanentChargeCount, 100, invalidMillis)
}

func (j *jobWorkload) sendToAnyNode(request *wire.Request) {
	j.sendRequest(drawElement(j.random, j.machines...), request, func(*wire.Response) {})
}

func (j *jobWorkload) startJobLoad() {
	j.sendJobStart("pay")
	j.loadEndTime = j.GetElapsed() + jobLoadDuration
	repeat := func(maxInterval time.Duration, action, laterAction func()) {
		j.reference.scheduleRepeatedly(maxInterval, func() {
			if j.GetElapsed() < j.loadEndTime {
				action()
			} else if laterAction != nil {
				laterAction()
			}
		})
	}
	repeat(maxChargeInterval, j.sendChargeCommand, nil)
	repeat(maxJobOperatorInterval, j.sendOperatorRequest, nil)
	repeat(maxJobStartInterval, func() { j.sendJobStart(drawElement(j.random, "rank", "rank", "audit")) }, func() {
		j.cancelRecurringJobs()
	})
}

// extendLoad keeps the jobs of a combined seed running through its loss of history. It returns once there can be unpaid charges.
func (j *jobWorkload) extendLoad() {
	if !combinesFeature(j.seed, featureJobs) {
		return
	}
	for range billingAccountCount {
		j.addTransientCharge(j.random.IntN(billingPayeeCount))
	}
	j.cancelRecurringJobs()
	j.sendJobStart("pay")
	j.loadEndTime = j.GetElapsed() + jobLoadDuration
	j.runFor(maxChargeInterval)
}

func (j *jobWorkload) cancelRecurringJobs() {
	for _, key := range j.keys {
		if key.Name == "pay" {
			j.sendToAnyNode(j.createAction(wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, key.String()))
		}
	}
}

func (j *jobWorkload) addTransientCharge(payee int) {
	j.sendToAnyNode(j.createCharges(j.addedChargeCount%billingAccountCount, payee, fmt.Sprint("transient", j.addedChargeCount, "-"), 1, 7, 0))
	j.addedChargeCount++
}

// sendChargeCommand never puts a transient charge twice: a deletion forgets its payment.
func (j *jobWorkload) sendChargeCommand() {
	account, payee := j.random.IntN(billingAccountCount), j.random.IntN(billingPayeeCount)
	switch j.random.IntN(5) {
	case 0:
		j.addTransientCharge(payee)
	case 1:
		number := max(j.addedChargeCount-1-j.random.IntN(6), 0)
		j.sendToAnyNode(j.createRequest("delete_charge", `{"account_id":%q,"key":"transient%d-0"}`, formatBillingAccount(number%billingAccountCount), number))
	default:
		j.sendToAnyNode(j.createPermanentCharges(account, payee, drawElement(j.random, 0, 0, 0, 0, 0, 0, 300)))
	}
}

// sendJobStart sends each start twice, under two command IDs. The job pay recurs.
func (j *jobWorkload) sendJobStart(name string) {
	key := placement.JobKey{Module: billingModule, Name: name, ID: fmt.Sprint("job", len(j.keys))}
	options := fmt.Sprintf(`"step":%d,"rows_per_second":%d`, drawElement(j.random, -50, 0, 50), drawElement(j.random, 15, 60, 10_000))
	if name == "pay" {
		j.payKey = key
		options += fmt.Sprintf(`,"start_unix_seconds":%d,"interval_seconds":3`, j.GetUnixNanos()/int64(time.Second)+1)
	} else if j.drawChance(0.3) {
		key.Tenant = formatBillingPayee(j.random.IntN(billingPayeeCount))
	}
	j.keys = append(j.keys, key)
	for range 2 {
		request := j.createRequest("start_job", `{"name":%q,"job_id":%q,"tenant":%q,%s}`, name, key.ID, key.Tenant, options)
		if key.Tenant != "" {
			request.Caller = makeBillingCaller(key.Tenant)
		}
		j.sendToAnyNode(request)
	}
}

func (j *jobWorkload) createAction(action wire.EffectAction, key string) *wire.Request {
	return wrapOperation(placement.JobOwnerPartition, &wire.EffectOperation{OperationId: j.generateID(0), Action: action, Key: key})
}

func (j *jobWorkload) createCallerAction(action wire.EffectAction, partition, payee int) *wire.Request {
	// With a revocation, the release of a caller that was never held is not refused.
	return wrapOperation(group.ID(partition), &wire.EffectOperation{
		OperationId: j.generateID(0), Action: action, Key: wire.FormatCallerKey(billingSubject, formatBillingPayee(payee)), RevocationUnixNanos: 1,
	})
}

// releaseCallers follows the last hold. A partition of an earlier protocol refuses it.
func (j *jobWorkload) releaseCallers() {
	for index := range j.cluster.Placement.GetPartitionCount() * billingPayeeCount {
		request := j.createCallerAction(wire.EffectAction_EFFECT_ACTION_RELEASE_CALLER, index/billingPayeeCount, index%billingPayeeCount)
		j.waitUntil("the release of a caller", func() bool {
			code := j.waitForResponse(drawElement(j.random, j.machines...), request).Code
			return code == wire.Code_CODE_OK || code == wire.Code_CODE_INVALID_REQUEST
		})
	}
}

func (j *jobWorkload) createRollback(codeHash []byte) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Deploy{Deploy: &wire.DeployRequest{OperationId: j.generateID(0), CodeHash: codeHash}}}
}

func (j *jobWorkload) sendOperatorRequest() {
	key := drawElement(j.random, j.keys[max(len(j.keys)-2, 0):]...).String()
	if j.drawChance(0.3) {
		key = j.payKey.String()
	}
	switch j.random.IntN(10) {
	case 0:
		j.sendToAnyNode(j.createAction(wire.EffectAction_EFFECT_ACTION_CANCEL_JOB_RUN, key))
	case 1:
		j.sendToAnyNode(j.createRollback(j.codeHashes[0]))
		j.Schedule(j.drawDuration(time.Second), func() { j.sendToAnyNode(j.createRollback(j.codeHashes[1])) })
	case 2:
		j.sendToAnyNode(j.createRollback(drawElement(j.random, j.codeHashes[1:]...)))
	case 6:
		// A tenant's starts, visits and completions wait, on one partition, and must then run once.
		partition, tenant := j.random.IntN(j.cluster.Placement.GetPartitionCount()), j.random.IntN(billingPayeeCount)
		j.sendToAnyNode(j.createCallerAction(wire.EffectAction_EFFECT_ACTION_HOLD_CALLER, partition, tenant))
		j.Schedule(j.drawDuration(5*time.Second), func() {
			j.sendToAnyNode(j.createCallerAction(wire.EffectAction_EFFECT_ACTION_RELEASE_CALLER, partition, tenant))
		})
	case 3, 4, 5:
		j.sendToAnyNode(j.createAction(wire.EffectAction_EFFECT_ACTION_PAUSE_JOB, key))
		j.Schedule(j.drawDuration(time.Second), func() { j.sendToAnyNode(j.createAction(wire.EffectAction_EFFECT_ACTION_RESUME_JOB, key)) })
	}
}

func (j *jobWorkload) readJobList(selection *wire.ListJobsRequest) *wire.JobList {
	return j.waitForSuccess(&wire.Request{Group: uint32(placement.JobOwnerPartition), Operation: &wire.Request_ListJobs{ListJobs: selection}}).GetJobs()
}

func (j *jobWorkload) listJobs() []*wire.JobStatus {
	return j.readJobList(&wire.ListJobsRequest{}).GetJobs()
}

func (j *jobWorkload) listFailures(key string) []*wire.JobFailure {
	return j.readJobList(&wire.ListJobsRequest{Key: key, IncludesFailures: true}).GetFailures()
}

// finishJobs requires that the clients have stopped, and that no partition has halted. It ends the schedules, and lets every run end.
func (j *jobWorkload) finishJobs() {
	if len(j.codeHashes) == 0 {
		return
	}
	j.waitUntil("the answers to all deployments", func() bool {
		return !slices.ContainsFunc(j.machines, func(m *machine) bool { return m.pendingDeploymentCount > 0 })
	})
	j.waitForSuccess(j.createRollback(j.codeHashes[1]))
	j.releaseCallers()
	// No status shows a start or a completion that is in a channel.
	idleCount := 0
	j.waitUntil("the end of all jobs", func() bool {
		idleCount++
		for _, job := range j.listJobs() {
			isRunning := len(job.Run.GetUnfinishedPartitions()) > 0
			switch {
			case !isRunning && job.NextDueUnixNanos == 0 && len(job.OverduePartitions) == 0:
				continue
			case job.IsPaused:
				j.waitForSuccess(j.createAction(wire.EffectAction_EFFECT_ACTION_RESUME_JOB, job.Key))
			case job.IntervalNanos > 0 && (!isRunning || job.Run.BeginUnixNanos > j.GetUnixNanos()-int64(time.Second)):
				j.waitForSuccess(j.createAction(wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, job.Key))
			}
			idleCount = 0
		}
		for partition := range j.cluster.Placement.GetPartitionCount() {
			if slices.ContainsFunc(j.getPartitionStatus(partition).GetSends().GetSubqueues(), func(queue *wire.Subqueue) bool {
				return queue.ReceiverModule == billingModule
			}) {
				idleCount = 0
			}
		}
		return idleCount == 10
	})
}

// listBillingRows returns all rows of one entity that a query of the module lists.
func listBillingRows[Row any](j *jobWorkload, handlerName, entityID string) (rows []Row) {
	example := j.module.examples[billingModule]
	for key := ""; ; {
		var page struct {
			Rows    []Row
			NextKey string `json:"next_key"`
		}
		response := j.waitForSuccess(wrapQuery(j.encodeCommand(example, handlerName, fmt.Sprintf(`{"account_id":%q,"key":%q}`, entityID, key)), false))
		encoded, err := schema.DecodeToJSON(example.schema.GetHandler(handlerName).Result, response.Result)
		if err == nil {
			err = json.Unmarshal(encoded, &page)
		}
		j.require(err == nil && response.Rejection == nil, "jobs: %s has failed: %v, %v", handlerName, err, response.Rejection)
		if rows, key = append(rows, page.Rows...), page.NextKey; key == "" {
			return rows
		}
	}
}
