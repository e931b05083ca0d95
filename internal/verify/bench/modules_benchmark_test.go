package bench

import (
	"path"
	"testing"
	"time"

	"github.com/nivara-health/quorate/internal/command/modulebuild"
)

func listClaimsModuleDirectories() (directories []string) {
	for _, name := range []string{"eligibility", "payout", "adjudication"} {
		directories = append(directories, path.Join(modulebuild.ClaimsDirectory, "modules", name))
	}
	return directories
}

// BenchmarkThreeModules is BenchmarkApply for the claims example as three modules. Run it with -benchtime 1x.
func BenchmarkThreeModules(b *testing.B) {
	b.Run("counts", func(b *testing.B) { measureApply(b, 8, listClaimsModuleDirectories()...) })
	b.Run("partitions=8", func(b *testing.B) { compareClaimsForms(b, 8) })
	b.Run("partitions=64", func(b *testing.B) { compareClaimsForms(b, 64) })
}

// compareClaimsForms alternates between the logs of both forms, so that other load on the machine affects both.
func compareClaimsForms(b *testing.B, partitionCount int) {
	const sliceCount = 20
	table, loader := newApplyCluster(b, partitionCount)
	var setup, claims [2][]partitionEntry
	for form, directories := range [][]string{{modulebuild.ClaimsDirectory}, listClaimsModuleDirectories()} {
		setup[form], claims[form] = newLogRecorder(b, table, loader, directories...).recordWorkload()
	}
	var cpuTimes [2]time.Duration
	for b.Loop() {
		followers := [2]*applyNode{newApplyNode(b, table, loader), newApplyNode(b, table, loader)}
		for form, follower := range followers {
			follower.replayEntries("setup", setup[form])
		}
		for index := range sliceCount {
			for form, stage := range []string{"linked", "three"} {
				start, end := len(claims[form])*index/sliceCount, len(claims[form])*(index+1)/sliceCount
				cpuTimes[form] += followers[form].replayEntries(stage, claims[form][start:end])
			}
		}
	}
	b.ReportMetric(float64(cpuTimes[0])/float64(b.N*applyClaimCount), "linked-ns/op")
	b.ReportMetric(float64(cpuTimes[1])/float64(b.N*applyClaimCount), "ns/op")
	b.ReportMetric(float64(cpuTimes[1])/float64(cpuTimes[0]), "ratio")
}
