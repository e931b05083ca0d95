package checker

// Output commit, on real processes. Every node and disk is destroyed while the gateway is paying, and the latest cut is
// restored. The gateway then has forgotten its keys, the clients resubmit what was lost, and no operator acts.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

const (
	faultRestoreLatest = "restore-latest"
	// MaxRestoreCount bounds Options.RestoreCount. Each restore verifies the claims of all earlier ones.
	MaxRestoreCount = 100
	// One cluster in backupInterval takes a backup. The others are restored from a predecessor's.
	backupInterval = 3
)

func (r *runner) listLatestRestores() (steps []restoreStep) {
	for round := range max(r.RestoreCount, 1) {
		steps = append(steps, func(run *restoreRun, ctx context.Context) (string, error) { return run.restoreLatestCut(ctx, round) })
	}
	return steps
}

func (r *restoreRun) restoreLatestCut(ctx context.Context, round int) (detail string, err error) {
	firstIndex, startTime := len(r.claims.list), time.Now()
	if err := errors.Join(r.killNodesDuringPayouts(ctx, round), r.deleteDisks()); err != nil {
		return "", err
	}
	replaceLocation, err := r.loseArchiveLocation(round)
	if err != nil {
		return "", err
	}
	keyExpiry := time.Now().Add(r.keyRetention)
	report, err := r.restoreCluster(ctx, r.getPath(fmt.Sprintf("restored-%d", round)), true)
	if err != nil {
		return "", err
	}
	delay.SleepFor(ctx, time.Until(keyExpiry))
	isSent, err := r.readSentClaims(firstIndex)
	if err == nil {
		err = r.startNodes(ctx)
	}
	if err != nil {
		return "", err
	}
	// Every claim from before startTime has been paid.
	lostCount, err := r.verifyRetries(ctx, report, startTime)
	if err == nil {
		err = r.verifySentClaimsAreKept(isSent)
	}
	if err == nil {
		err = r.resubmitClaims(ctx)
	}
	if err == nil {
		err = r.verifyPayouts(ctx)
	}
	if err == nil {
		err = replaceLocation(ctx)
	}
	return fmt.Sprintf("of %d new claims, %d had reached the gateway and %d lost their receipt",
		len(r.claims.list)-firstIndex, len(isSent), lostCount), err
}

// killNodesDuringPayouts does so under load, at a random time after the gateway has received a claim of that load.
func (r *restoreRun) killNodesDuringPayouts(ctx context.Context, round int) error {
	defer r.startLoad(ctx)()
	defer r.killNodes()
	if round%backupInterval == 0 {
		if err := r.runBackupCommand(ctx, "backup", "create", "--cluster", r.clusterFilePath); err != nil {
			return err
		}
	}
	firstIndex := r.claims.getCount()
	err := retryUntilRecovered(ctx, func() error {
		isSent, err := r.readSentClaims(firstIndex)
		if err == nil && len(isSent) == 0 {
			err = fmt.Errorf("the gateway has received no claim from index %d on", firstIndex)
		}
		return err
	})
	delay.SleepFor(ctx, time.Duration(rand.New(rand.NewPCG(r.Seed, uint64(round))).Int64N(int64(r.FaultDuration))))
	return err
}

func (r *restoreRun) deleteDisks() error {
	file, err := client.LoadClusterFile(r.clusterFilePath)
	for index := 0; err == nil && index < len(file.Nodes); index++ {
		err = os.RemoveAll(file.Nodes[index].DataDirectory)
	}
	return err
}

// readSentClaims returns the claims, from firstIndex on, whose payout the gateway has received, whatever it has answered.
func (r *restoreRun) readSentClaims(firstIndex int) (map[int]bool, error) {
	isSent := map[int]bool{}
	return isSent, gatewaystub.ReadCallLog(r.original.GetClusterFile().Gateway.CallLog, func(call *gatewaystub.Call) error {
		if call.Method != http.MethodPost {
			return nil
		}
		index, err := strconv.Atoi(parseClaimKey(call.Body).ClaimID)
		if index >= firstIndex {
			isSent[index] = true
		}
		return err
	})
}

// verifySentClaimsAreKept follows verifyRetries.
func (r *restoreRun) verifySentClaimsAreKept(isSent map[int]bool) error {
	var lostIndexes []int
	for _, c := range r.claims.list {
		if isSent[c.index] && c.result == nil {
			lostIndexes = append(lostIndexes, c.index)
		}
	}
	if len(lostIndexes) > 0 {
		return fmt.Errorf("the latest cut lacks %d of the %d claims that the gateway has received; the first is claim %d",
			len(lostIndexes), len(isSent), lostIndexes[0])
	}
	return nil
}
