package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

func (l *recordingLeader) internCaller(caller wire.Caller) (callerNumber uint32) {
	index := slices.IndexFunc(l.callers, func(other []byte) bool { return bytes.Equal(other, caller) })
	if index < 0 {
		index, l.callers = len(l.callers), append(l.callers, caller)
	}
	return uint32(index + 1)
}

// BenchmarkApplyWithCallers is BenchmarkApply without callers, with one, and with a tenant for each provider. Three
// followers apply their logs in turns, so that a change of the machine's speed affects all alike. Run it with -benchtime 1x.
func BenchmarkApplyWithCallers(b *testing.B) {
	const turnCount = 200
	service := wire.NewCaller("claims-service", "", []string{"submit", "read"})
	makeTenantCaller := func(request []byte) wire.Caller {
		var fields struct {
			ProviderID string `json:"provider_id"`
		}
		require.NoError(b, json.Unmarshal(request, &fields))
		if fields.ProviderID == "" {
			return service
		}
		// The subject has the length of a UUID.
		return wire.NewCaller(fmt.Sprintf("oidc:%36s", fields.ProviderID), fields.ProviderID, []string{"read", "submit"})
	}
	variants := []struct {
		name       string
		makeCaller func([]byte) wire.Caller
		follower   *applyNode
		claims     []partitionEntry
		cpuTime    time.Duration
	}{{name: "none"}, {name: "service", makeCaller: func([]byte) wire.Caller { return service }}, {name: "tenants", makeCaller: makeTenantCaller}}
	table, loader := newApplyCluster(b, 8)
	for index := range variants {
		variant, recorder := &variants[index], newLogRecorder(b, table, loader, modulebuild.ClaimsDirectory)
		recorder.makeCaller = variant.makeCaller
		var setup []partitionEntry
		setup, variant.claims = recorder.recordWorkload()
		variant.follower = newApplyNode(b, table, loader)
		variant.follower.replayEntries("setup", setup)
		variant.follower.counts = applyCounts{}
	}
	for turn := range turnCount {
		for offset := range variants {
			variant := &variants[(turn+offset)%len(variants)]
			count := len(variant.claims)
			variant.cpuTime += variant.follower.replayEntries(variant.name, variant.claims[count*turn/turnCount:count*(turn+1)/turnCount])
		}
	}
	for _, variant := range variants {
		counts := variant.follower.counts
		b.Logf("%-7s %d ns, %d entry bytes and %d written bytes a claim",
			variant.name, int(variant.cpuTime)/applyClaimCount, counts.entryBytes/applyClaimCount, counts.writtenBytes/applyClaimCount)
	}
}
