package quorumstore

// The members of an archive are recorded in the names of empty objects, which need no key and never change:
//
//	locations/ARCHIVE-member-ID                         only in the location that has ID
//	locations/ARCHIVE-set-GENERATION-ID.ID.ID-proposed  in every member
//	locations/ARCHIVE-set-GENERATION-ID.ID.ID-committed
//
// The active sets are the greatest committed one and every proposal above it, and a quorum is a majority of each.
// An ID names storage, not a URL: a location that has lost its objects has lost its ID, and joins again under a new one.
// Were it given the old ID, an empty mount point on one node and the real location could both answer for one member.

import (
	"crypto/sha256"
	"fmt"
	"math/bits"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/internal/library/config"
)

const (
	// recordPrefix begins the names of the records of membership, and maintenancePrefix those of votes and of the cursor.
	recordPrefix      = "locations/"
	maintenancePrefix = "repair/"
)

var recordPattern = regexp.MustCompile(
	`^` + recordPrefix + `([0-9a-f]{16})-(?:member-([0-9a-z]+)|set-(\d{8})-([0-9a-z.]+)-(proposed|committed))$`)

// IsOwnDirectory reports whether name is a directory of this package's objects, which a rekey need not rewrite.
func IsOwnDirectory(name string) bool { return name == recordPrefix || name == maintenancePrefix }

// makeArchiveID returns "" for an empty clusterID.
func makeArchiveID(clusterID string) string {
	if originalID, _ := config.SplitClusterID(clusterID); originalID != "" {
		return fmt.Sprintf("%.8x", sha256.Sum256([]byte(originalID)))
	}
	return ""
}

// locationMask has a bit for each index of a configured location.
type locationMask uint8

func makeMask(index int) locationMask { return 1 << index }

func (m locationMask) has(index int) bool { return m&makeMask(index) != 0 }

func (m locationMask) countLocations() int { return bits.OnesCount8(uint8(m)) }

// memberSet is one generation of members. joinedIDs is sorted, and separated by dots.
type memberSet struct {
	generation  int
	joinedIDs   string
	isCommitted bool
}

func makeProposal(generation int, ids []string) memberSet {
	return memberSet{generation: generation, joinedIDs: strings.Join(slices.Sorted(slices.Values(ids)), ".")}
}

func (m memberSet) listIDs() []string { return strings.Split(m.joinedIDs, ".") }

// formatKey orders sets, and is equal for a proposal and its commit.
func (m memberSet) formatKey() string { return fmt.Sprintf("%08d-%s", m.generation, m.joinedIDs) }

func (m memberSet) formatName(archiveID string) string {
	state := "proposed"
	if m.isCommitted {
		state = "committed"
	}
	return fmt.Sprintf("%s%s-set-%s-%s", recordPrefix, archiveID, m.formatKey(), state)
}

func formatMemberName(archiveID, id string) string { return recordPrefix + archiveID + "-member-" + id }

// mergeSets returns the active ones of sets, in ascending order.
func mergeSets(sets []memberSet) (active []memberSet) {
	slices.SortFunc(sets, func(a, b memberSet) int { return strings.Compare(a.formatKey(), b.formatKey()) })
	for _, set := range sets {
		if set.isCommitted {
			active = active[:0]
		} else if len(active) > 0 && active[len(active)-1].formatKey() == set.formatKey() {
			continue
		}
		active = append(active, set)
	}
	return active
}

// records are those of one archive in one location.
type records struct {
	// ids has several elements only after two nodes have named the location at the same time.
	ids  []string
	sets []memberSet
}

// parseRecords returns the records in a listing of recordPrefix, by archive ID.
func parseRecords(names []string) map[string]records {
	byArchiveID := map[string]records{}
	for _, name := range names {
		match := recordPattern.FindStringSubmatch(name)
		if match == nil {
			continue
		}
		parsed := byArchiveID[match[1]]
		if generation, err := strconv.Atoi(match[3]); err == nil {
			parsed.sets = append(parsed.sets, memberSet{generation, match[4], match[5] == "committed"})
		} else {
			parsed.ids = append(parsed.ids, match[2])
		}
		byArchiveID[match[1]] = parsed
	}
	return byArchiveID
}

// view is what a Store knows of the members. It is never modified.
type view struct {
	archiveID string
	// sets are the active ones. Without any, the first location is the only member.
	sets []memberSet
	// ids is indexed by location.
	ids [][]string
	// foreign have the records of another archive, and no ID of this one.
	foreign locationMask
}

// findMemberID returns the ID under which the location at index is in set, or "".
func (v *view) findMemberID(index int, set memberSet) string {
	for _, id := range v.ids[index] {
		if slices.Contains(set.listIDs(), id) {
			return id
		}
	}
	return ""
}

// countMembers counts copies of one location once.
func (v *view) countMembers(locations locationMask, set memberSet) int {
	var memberIDs []string
	for index := range v.ids {
		if id := v.findMemberID(index, set); locations.has(index) && id != "" && !slices.Contains(memberIDs, id) {
			memberIDs = append(memberIDs, id)
		}
	}
	return len(memberIDs)
}

func (v *view) isQuorum(locations locationMask) bool {
	if len(v.sets) == 0 {
		return (locations &^ v.foreign).has(0)
	}
	return !slices.ContainsFunc(v.sets, func(set memberSet) bool { return 2*v.countMembers(locations, set) <= len(set.listIDs()) })
}

// getMembers returns the locations that are in any active set.
func (v *view) getMembers() (members locationMask) {
	if len(v.sets) == 0 {
		return makeMask(0) &^ v.foreign
	}
	for index := range v.ids {
		if slices.ContainsFunc(v.sets, func(set memberSet) bool { return v.findMemberID(index, set) != "" }) {
			members |= makeMask(index)
		}
	}
	return members
}

func (v *view) isInEverySet(index int) bool {
	return !slices.ContainsFunc(v.sets, func(set memberSet) bool { return v.findMemberID(index, set) == "" })
}

// findUnchanged returns the locations that have the same role in v and in later, or 0 if the sets differ.
func (v *view) findUnchanged(later *view) (unchanged locationMask) {
	if !slices.Equal(v.sets, later.sets) {
		return 0
	}
	for index := range v.ids {
		hasChanged := func(set memberSet) bool { return v.findMemberID(index, set) != later.findMemberID(index, set) }
		if !slices.ContainsFunc(v.sets, hasChanged) && later.foreign.has(index) == v.foreign.has(index) {
			unchanged |= makeMask(index)
		}
	}
	return unchanged
}

// applyListings returns the view after listings of recordPrefix, which are indexed by location. It forgets no set.
func (v *view) applyListings(listings []map[string]records) *view {
	next := &view{archiveID: v.archiveID, sets: slices.Clone(v.sets), ids: slices.Clone(v.ids), foreign: v.foreign}
	if next.archiveID == "" {
		next.archiveID = findCommonArchiveID(listings)
	}
	for index, listing := range listings {
		if listing == nil {
			continue
		}
		own, hasOwn := listing[next.archiveID]
		next.ids[index], next.sets, next.foreign = own.ids, append(next.sets, own.sets...), next.foreign&^makeMask(index)
		if len(own.ids) == 0 && (len(listing) > 1 || len(listing) == 1 && !hasOwn) {
			next.foreign |= makeMask(index)
		}
	}
	next.sets = mergeSets(next.sets)
	return next
}

// findCommonArchiveID returns the ID that more listings have than any other, or "".
func findCommonArchiveID(listings []map[string]records) (commonID string) {
	counts, maxCount := map[string]int{}, 0
	for _, listing := range listings {
		for archiveID := range listing {
			if counts[archiveID]++; counts[archiveID] > maxCount {
				commonID, maxCount = archiveID, counts[archiveID]
			} else if counts[archiveID] == maxCount {
				commonID = ""
			}
		}
	}
	return commonID
}
