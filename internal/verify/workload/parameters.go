// Package workload generates the standard claims workload, sends it to a
// cluster, and verifies every answer against an independent model.
//
// An operation is a pure function of the seed and its index, so a run stores
// only a small record of each answer and generates the requests again to verify them.
package workload

import (
	"errors"
	"fmt"
	"math"
	"regexp"

	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

// MaxEntityCount bounds the number of providers and the number of members.
const MaxEntityCount = 100_000_000

// Parameters describe a workload. A share is a fraction from 0 to 1.
type Parameters struct {
	Seed          uint64 `json:"seed"`
	ProviderCount int    `json:"provider_count"`
	// ProviderSkew and MemberSkew are Zipf exponents; 0 is uniform.
	ProviderSkew float64 `json:"provider_skew"`
	MemberCount  int     `json:"member_count"`
	MemberSkew   float64 `json:"member_skew"`
	MinLineCount int     `json:"min_line_count"`
	MaxLineCount int     `json:"max_line_count"`
	// CrossPartitionShare is the share of claims whose member and provider are
	// on different partitions. It has no effect on a cluster with one partition.
	CrossPartitionShare float64 `json:"cross_partition_share"`
	// HotProviderShare is the share of claims that go to provider 0 from other partitions, whatever the other parameters.
	HotProviderShare float64 `json:"hot_provider_share"`
	// HotProviderPeriod, unless it is 0, is the number of operations after which the next provider is the hot one. It is on the next partition.
	HotProviderPeriod int `json:"hot_provider_period,omitempty"`
	// SharedProviderName, if set, ends the hot providers' IDs instead of the run's ID, so all runs with that name have them in common.
	SharedProviderName string `json:"shared_provider_name,omitempty"`
	// RetryShare, ReversalShare and ReadShare are shares of all operations; the rest are new claims.
	RetryShare    float64 `json:"retry_share"`
	ReversalShare float64 `json:"reversal_share"`
	ReadShare     float64 `json:"read_share"`
}

// GetStandardParameters returns the standard workload.
func GetStandardParameters(seed uint64) Parameters {
	return Parameters{
		Seed:                seed,
		ProviderCount:       40_000,
		ProviderSkew:        0.99,
		MemberCount:         200_000,
		MemberSkew:          0.5,
		MinLineCount:        1,
		MaxLineCount:        10,
		CrossPartitionShare: 0.08,
		RetryShare:          0.01,
		ReversalShare:       0.02,
	}
}

// Validate returns an error that names each parameter that is out of range.
func (p Parameters) Validate() error {
	const maxSkew = 4
	return errors.Join(
		checkRange("provider count", p.ProviderCount, 1, MaxEntityCount),
		checkRange("member count", p.MemberCount, 1, MaxEntityCount),
		checkRange("provider skew", p.ProviderSkew, 0, maxSkew),
		checkRange("member skew", p.MemberSkew, 0, maxSkew),
		checkRange("minimum line count", p.MinLineCount, 1, model.MaxLineCount),
		checkRange("maximum line count", p.MaxLineCount, p.MinLineCount, model.MaxLineCount),
		checkRange("cross-partition share", p.CrossPartitionShare, 0, 1),
		checkRange("hot provider share", p.HotProviderShare, 0, 1),
		checkRange("hot provider period", p.HotProviderPeriod, 0, math.MaxInt),
		checkSharedProviderName(p.SharedProviderName),
		checkRange("retry share", p.RetryShare, 0, 1),
		checkRange("reversal share", p.ReversalShare, 0, 1),
		checkRange("read share", p.ReadShare, 0, 1),
		checkRange("sum of the retry, reversal and read shares", p.RetryShare+p.ReversalShare+p.ReadShare, 0, 1),
	)
}

var sharedProviderNamePattern = regexp.MustCompile(`^[A-Za-z0-9]{0,16}$`)

func checkSharedProviderName(name string) error {
	if !sharedProviderNamePattern.MatchString(name) {
		return fmt.Errorf("shared provider name is %q, expected at most 16 letters and digits", name)
	}
	return nil
}

func checkRange[T int | float64](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, minimum, maximum)
}
