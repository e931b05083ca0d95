package bench

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

const (
	expiryPartitionCount = 8
	expiryMemberCount    = 20_000
	expiryProviderCount  = 2_000
	claimsPerDay         = 20_000
	retentionDays        = 16
	// daysPerPass is the rest of a large state: an eighth of the retention.
	daysPerPass  = retentionDays / 8
	expiryDays   = 8 * retentionDays
	roundsPerDay = 24 * 60 * 60 * 1000 / 4
)

// BenchmarkExpiry applies 128 days of claims on a simulated calendar, with and without a retention of 16 days, and logs the size of the
// state. Its metrics are one replica's apply time for a claim with its payout, and for the passes, in the last 96 days. Run it with -benchtime 1x.
func BenchmarkExpiry(b *testing.B) {
	for _, hasRetention := range []bool{false, true} {
		b.Run(fmt.Sprintf("retention=%t", hasRetention), func(b *testing.B) {
			for b.Loop() {
				measureExpiry(b, hasRetention)
			}
		})
	}
}

func measureExpiry(b *testing.B, hasRetention bool) {
	table, loader := newApplyCluster(b, expiryPartitionCount)
	r, random := newLogRecorder(b, table, loader, modulebuild.ClaimsDirectory), rand.New(rand.NewPCG(1, 1))
	r.store.UpgradeFormat() // The ledger then stays out of the table files.
	r.enrollExpiryEntities()
	for partition := range group.ID(expiryPartitionCount) {
		if hasRetention {
			r.addItem(partition, &corepb.Item{Operation: &corepb.Item_EffectOperation{EffectOperation: &wire.EffectOperation{
				OperationId: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.getUnixMillis()<<16|0x7000), 0),
				Action:      wire.EffectAction_EFFECT_ACTION_SET_EXPIRY,
				Expiry:      &wire.ExpirySetting{Module: "claims", RetentionNanos: int64(retentionDays * 24 * time.Hour), MaxFloorUnixNanos: math.MaxInt64},
			}}})
		}
	}
	var claimTime, passTime time.Duration
	for day := 1; day <= expiryDays; day++ {
		r.applyTime, r.entries = 0, nil
		r.submitDay(random)
		claimTime, r.applyTime = claimTime+r.applyTime, 0
		if r.roundCount += roundsPerDay; hasRetention && day%daysPerPass == 0 {
			r.runPasses()
		}
		if passTime += r.applyTime; day == 2*retentionDays {
			claimTime, passTime = 0, 0
		}
		if day%retentionDays == 0 {
			keyCount, byteCount := r.measureState()
			b.Logf("day %d, %d claims: %d keys, %.1f MB, %.1f MB in table files", day, day*claimsPerDay, keyCount, float64(byteCount)/1e6, float64(r.sumTableFiles())/1e6)
		}
	}
	const measuredCount = (expiryDays - 2*retentionDays) * claimsPerDay
	b.ReportMetric(float64(claimTime)/measuredCount, "ns/op")
	b.ReportMetric(float64(passTime)/measuredCount, "pass-ns/op")
}

func (r *logRecorder) enrollExpiryEntities() {
	for index := range expiryProviderCount {
		r.submitCommand("register_provider", fmt.Appendf(nil, `{"provider_id": "r%02d/P%d", "bank_account": "021000021-123456789"}`, index%expiryPartitionCount, index))
	}
	for index := range expiryMemberCount {
		r.submitCommand("enroll_member", fmt.Appendf(nil, `{"member_id": "r%02d/M%d", "deductible_cents": 0, "coinsurance_percent": 20,
			"out_of_pocket_max_cents": 900000, "coverage_start": "2000-01-01", "coverage_end": "2099-12-31"}`, index%expiryPartitionCount, index))
	}
	r.applyRound()
}

// submitDay returns once every payout has its result. 8% of the claims cross partitions.
func (r *logRecorder) submitDay(random *rand.Rand) {
	serviceDate, firstMember := time.UnixMilli(int64(r.getUnixMillis())).UTC().Format(time.DateOnly), random.IntN(expiryMemberCount)
	for index := range claimsPerDay {
		// The stride gives each member one claim a day, so that none meets a lock.
		member := (firstMember + 7919*index) % expiryMemberCount
		provider := random.IntN(expiryProviderCount/expiryPartitionCount)*expiryPartitionCount + member%expiryPartitionCount
		if random.IntN(100) < 8 {
			provider = (provider + 1 + random.IntN(expiryPartitionCount-1)) % expiryProviderCount
		}
		r.submitCommand("submit_claim", fmt.Appendf(nil, `{"claim_id": "C%d", "member_id": "r%02d/M%d", "provider_id": "r%02d/P%d",
			"service_date": %q, "lines": [{"procedure_code": "TEST", "billed_cents": %d}]}`,
			r.commandCount, member%expiryPartitionCount, member, provider%expiryPartitionCount, provider, serviceDate, 1000+random.IntN(20000)))
	}
	for isBusy := true; isBusy; {
		r.applyRound()
		isBusy = false
		for partition := range group.ID(expiryPartitionCount) {
			r.addPayoutResults(partition)
			isBusy = isBusy || len(r.leaders[partition].items) > 0
		}
	}
}

func (r *logRecorder) runPasses() {
	for isRunning := true; isRunning; r.applyRound() {
		isRunning = false
		for partition, machine := range r.machines {
			if due := machine.GetExpiryFloors().FindDueStep(int64(r.getUnixMillis())*1e6, nil); due != nil {
				r.addItem(group.ID(partition), due)
				isRunning = true
			}
		}
	}
}

// measureState omits the ledger, which no archive takes here. It also writes every changed row to the table files.
func (r *logRecorder) measureState() (keyCount, byteCount int) {
	for _, state := range r.states {
		flushed := make(chan struct{})
		r.runOnLoop(func() error {
			for _, bounds := range [][2]byte{{0, kv.LedgerPrefix}, {kv.LedgerPrefix + 1, 0xFF}} {
				state.Scan(bounds[:1], bounds[1:], func(key, value []byte) bool {
					keyCount, byteCount = keyCount+1, byteCount+len(key)+len(value)
					return true
				})
			}
			state.Flush(func() { close(flushed) })
			return nil
		})
		<-flushed
	}
	return keyCount, byteCount
}

func (n *applyNode) sumTableFiles() (byteCount int64) {
	require.NoError(n.b, filepath.WalkDir(n.directory, func(path string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil && filepath.Ext(path) == ".sst" { // A compaction may have deleted it.
			byteCount += info.Size()
		}
		return nil
	}))
	return byteCount
}
