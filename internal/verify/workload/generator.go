package workload

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

// Kind is the kind of an operation.
type Kind uint8

// The kinds of operation.
const (
	KindClaim Kind = iota
	KindReversal
	// KindRetry repeats an earlier claim under the same command ID.
	KindRetry
	KindEligibilityRead
	KindLedgerRead
)

// IsRead reports whether the operation is a query.
func (k Kind) IsRead() bool { return k == KindEligibilityRead || k == KindLedgerRead }

const (
	// maxTargetDistance is how many operations earlier the claim of a retry or reversal may be.
	maxTargetDistance = 20_000
	// maxTargetAttempts bounds the search for that claim; without one, the operation is a new claim.
	maxTargetAttempts = 64
	// namedGroupCount is the number of groups r00, r01, ... that a cluster maps to partitions.
	namedGroupCount = 64
	// maxGroupCandidates bounds the search for a hashed group on each further partition.
	maxGroupCandidates = 1_000_000
	// ledgerReadShare is the share of reads that ask for a ledger instead of eligibility.
	ledgerReadShare = 0.25
	// maxFeeCents keeps the amounts of a claim of 999 lines within the 32 bits of a record.
	maxFeeCents = 2_000_000

	// The fee of testProcedureCode exceeds maxFeeCents, so it is billed as if it were testPriceCents.
	testProcedureCode = "TEST"
	testPriceCents    = 10_000
	// Service dates are in the past, and in two calendar years.
	coverageStart   = "2024-10-01"
	serviceDayCount = 457
)

// Operation is one request of a workload.
type Operation struct {
	Kind Kind
	// ClaimIndex is the index of the operation that submits the claim: its own, except in a retry or reversal.
	ClaimIndex    int
	MemberIndex   int
	ProviderIndex int
	// ServiceDate is the claim's, or the date that an eligibility read asks about.
	ServiceDate    string
	HomePartition  int
	CrossPartition bool
	// lineRandom generates the claim's lines.
	lineRandom randomStream
}

// Placement is how a cluster maps entity IDs to partitions.
type Placement struct {
	PartitionCount int
	GetPartition   func(entityID string) (int, error)
}

type procedure struct {
	code     string
	feeCents int64
}

// Generator derives operations from a seed. It is safe for concurrent use.
// Member i and provider i are on partition i modulo the partition count.
type Generator struct {
	parameters Parameters
	// runID ends every entity ID, so that runs on one cluster are independent.
	runID string
	fees  model.FeeSchedule
	// partitionGroups lists the placement groups of each partition.
	partitionGroups      [][]string
	providerDistribution zipfDistribution
	memberDistribution   zipfDistribution
	procedures           []procedure
	serviceDates         []string
}

// GetRunID returns the suffix of every entity ID.
func (g *Generator) GetRunID() string { return g.runID }

// NewGenerator returns the generator of a workload. runID must consist of letters and digits.
func NewGenerator(parameters Parameters, runID string, placement Placement, fees model.FeeSchedule) (*Generator, error) {
	if err := parameters.Validate(); err != nil {
		return nil, err
	}
	if parameters.MemberCount < placement.PartitionCount {
		return nil, fmt.Errorf("member count is %d, expected at least the partition count %d", parameters.MemberCount, placement.PartitionCount)
	}
	partitionGroups, err := findPartitionGroups(placement)
	if err != nil {
		return nil, err
	}
	g := &Generator{
		parameters:           parameters,
		runID:                runID,
		fees:                 fees,
		partitionGroups:      partitionGroups,
		providerDistribution: newZipfDistribution(parameters.ProviderCount, parameters.ProviderSkew),
		procedures:           []procedure{{testProcedureCode, testPriceCents}},
	}
	g.memberDistribution = newZipfDistribution(g.countMembers(0), parameters.MemberSkew)
	for _, code := range slices.Sorted(maps.Keys(fees)) {
		if fees[code] <= maxFeeCents {
			g.procedures = append(g.procedures, procedure{code, fees[code]})
		}
	}
	firstDay, err := time.Parse(time.DateOnly, coverageStart)
	for day := range serviceDayCount {
		g.serviceDates = append(g.serviceDates, firstDay.AddDate(0, 0, day).Format(time.DateOnly))
	}
	return g, err
}

func findPartitionGroups(placement Placement) ([][]string, error) {
	partitionGroups := make([][]string, placement.PartitionCount)
	missingCount := placement.PartitionCount
	for candidate := 0; candidate < namedGroupCount || missingCount > 0; candidate++ {
		if candidate == maxGroupCandidates {
			return nil, fmt.Errorf("found no placement group for %d of %d partitions", missingCount, placement.PartitionCount)
		}
		name := fmt.Sprintf("r%02d", candidate)
		partition, err := placement.GetPartition(name + "/M")
		if err != nil {
			return nil, fmt.Errorf("get the partition of group %s: %w", name, err)
		}
		if len(partitionGroups[partition]) == 0 {
			missingCount--
		} else if candidate >= namedGroupCount {
			continue
		}
		partitionGroups[partition] = append(partitionGroups[partition], name)
	}
	return partitionGroups, nil
}

// GetPartitionCount returns the number of partitions of the cluster.
func (g *Generator) GetPartitionCount() int { return len(g.partitionGroups) }

func (g *Generator) countMembers(partition int) int {
	return (g.parameters.MemberCount - partition + g.GetPartitionCount() - 1) / g.GetPartitionCount()
}

// GenerateOperation returns the operation at index.
func (g *Generator) GenerateOperation(index int) Operation {
	random := newRandomStream(g.parameters.Seed, purposeOperation, uint64(index))
	kind, claimIndex := g.drawKind(&random), index
	if kind == KindRetry || kind == KindReversal {
		if claimIndex = g.drawTarget(&random, index); claimIndex == index {
			kind = KindClaim
		}
	}
	operation := g.generateClaim(claimIndex)
	operation.Kind = kind
	return operation
}

func (g *Generator) drawKind(random *randomStream) Kind {
	p := &g.parameters
	switch fraction := random.drawFraction(); {
	case fraction < p.RetryShare:
		return KindRetry
	case fraction < p.RetryShare+p.ReversalShare:
		return KindReversal
	case fraction >= p.RetryShare+p.ReversalShare+p.ReadShare:
		return KindClaim
	case random.drawFraction() < ledgerReadShare:
		return KindLedgerRead
	default:
		return KindEligibilityRead
	}
}

// drawTarget returns the index of an earlier claim, or index if it finds none.
func (g *Generator) drawTarget(random *randomStream, index int) int {
	for attempt := 0; index > 0 && attempt < maxTargetAttempts; attempt++ {
		target := index - 1 - random.drawInt(min(index, maxTargetDistance))
		targetRandom := newRandomStream(g.parameters.Seed, purposeOperation, uint64(target))
		if g.drawKind(&targetRandom) == KindClaim {
			return target
		}
	}
	return index
}

// generateClaim draws the provider, then the member's partition, then the
// member. The cross-partition share is therefore independent of the partition count.
func (g *Generator) generateClaim(index int) Operation {
	random := newRandomStream(g.parameters.Seed, purposeClaim, uint64(index))
	partitionCount := g.GetPartitionCount()
	providerIndex := g.providerDistribution.drawRank(&random, g.parameters.ProviderCount)
	isHot := g.parameters.HotProviderShare > 0 && random.drawFraction() < g.parameters.HotProviderShare
	if isHot {
		providerIndex = index / max(g.parameters.HotProviderPeriod, 1) % g.countHotProviders()
	}
	home := providerIndex % partitionCount
	crossPartition := (random.drawFraction() < g.parameters.CrossPartitionShare || isHot) && partitionCount > 1
	if crossPartition {
		home = (home + 1 + random.drawInt(partitionCount-1)) % partitionCount
	}
	operation := Operation{
		ClaimIndex:     index,
		MemberIndex:    g.memberDistribution.drawRank(&random, g.countMembers(home))*partitionCount + home,
		ProviderIndex:  providerIndex,
		ServiceDate:    g.serviceDates[random.drawInt(serviceDayCount)],
		HomePartition:  home,
		CrossPartition: crossPartition,
	}
	operation.lineRandom = random
	return operation
}

// countHotProviders returns the number of providers, from index 0 on, that are hot in turn.
func (g *Generator) countHotProviders() int {
	if g.parameters.HotProviderPeriod == 0 {
		return 1
	}
	return min(g.GetPartitionCount(), g.parameters.ProviderCount)
}

// isSharedProvider reports whether other runs may change the provider's ledger.
func (g *Generator) isSharedProvider(providerIndex int) bool {
	return g.parameters.SharedProviderName != "" && providerIndex < g.countHotProviders()
}

// getDecider returns the partition of operation's provider.
func (g *Generator) getDecider(operation Operation) int {
	return operation.ProviderIndex % g.GetPartitionCount()
}

// appendLines appends the lines of operation's claim. Providers bill 80% to 200% of the fee.
func (g *Generator) appendLines(lines []model.Line, operation Operation) []model.Line {
	random := operation.lineRandom
	for range g.parameters.MinLineCount + random.drawInt(g.parameters.MaxLineCount-g.parameters.MinLineCount+1) {
		selected := g.procedures[random.drawInt(len(g.procedures))]
		billedCents := selected.feeCents*4/5 + 1 + int64(random.drawInt(int(selected.feeCents*6/5)+1))
		lines = append(lines, model.Line{ProcedureCode: selected.code, BilledCents: billedCents})
	}
	return lines
}

// GenerateClaim returns the claim that operation submits, retries or reverses.
func (g *Generator) GenerateClaim(operation Operation) model.Claim {
	return model.Claim{
		ClaimID:     "C" + strconv.Itoa(operation.ClaimIndex),
		MemberID:    g.FormatMemberID(operation.MemberIndex),
		ProviderID:  g.FormatProviderID(operation.ProviderIndex),
		ServiceDate: operation.ServiceDate,
		Lines:       g.appendLines(nil, operation),
	}
}

// GenerateEnrollment returns the plan of a member. Plans vary so that claims
// fall before, across and after both the deductible and the out-of-pocket maximum.
func (g *Generator) GenerateEnrollment(memberIndex int) model.Enrollment {
	random := newRandomStream(g.parameters.Seed, purposeEnrollment, uint64(memberIndex))
	deductibleCents := int64(random.drawInt(4)) * 25_000
	return model.Enrollment{
		MemberID:            g.FormatMemberID(memberIndex),
		DeductibleCents:     deductibleCents,
		CoinsurancePercent:  int64(random.drawInt(9)) * 5,
		OutOfPocketMaxCents: deductibleCents + int64(1+random.drawInt(12))*50_000,
		CoverageStart:       coverageStart,
		CoverageEnd:         g.serviceDates[serviceDayCount-1],
	}
}

// FormatMemberID returns an ID such as "r05/M17-k3x9ab".
func (g *Generator) FormatMemberID(memberIndex int) string {
	return string(g.appendEntityID(make([]byte, 0, 32), 'M', memberIndex))
}

// FormatProviderID returns an ID such as "r05/P17-k3x9ab".
func (g *Generator) FormatProviderID(providerIndex int) string {
	return string(g.appendEntityID(make([]byte, 0, 32), 'P', providerIndex))
}

func formatBankAccount(providerIndex int) string { return "ACCT-" + strconv.Itoa(providerIndex) }

func (g *Generator) appendEntityID(buffer []byte, prefix byte, index int) []byte {
	groups := g.partitionGroups[index%g.GetPartitionCount()]
	buffer = append(append(buffer, groups[index/g.GetPartitionCount()%len(groups)]...), '/', prefix)
	suffix := g.runID
	if prefix == 'P' && g.isSharedProvider(index) {
		suffix = g.parameters.SharedProviderName
	}
	return append(append(strconv.AppendInt(buffer, int64(index), 10), '-'), suffix...)
}
