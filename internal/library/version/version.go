// Package version identifies the build, and the protocol versions that it implements.
//
// A protocol version fixes how log entries are applied, and every stored and
// peer format. A cluster runs one version at a time, which its leaders write into
// each entry. A change to any of those takes a Rule of an unreleased version.
//
// A node applies the entries of every version, because disks and archives keep them,
// but proposes only OldestServed or a later one. So a Rule up to OldestServed belongs only
// in code that applies an entry or reads stored data, never in code that serves a request.
// On the data of an earlier version:
//
//  1. Each leader writes OldestServed into its first entry, and a replica answers nothing before it has applied that.
//  2. The control group records OldestServed. Only then does a node change the format of its data directory.
//  3. Until a node has that record, it refuses the peers that still run an earlier version. Among those it
//     is in no majority, so it commits nothing, and the previous build can start on its data again.
//
// Serving every version would allow a rolling upgrade from any release, but each
// mechanism of a leader would need a variant, and its tests, for each version.
package version

import (
	"fmt"
	"runtime/debug"
	"strconv"
	"strings"
)

// The protocol versions. docs/operating/upgrades.md lists what each one changes.
const (
	// First is also the version of a cluster whose config names none.
	First  = 1
	Second = 2
	Third  = 3
	Fourth = 4
	Fifth  = 5
	Sixth  = 6
)

// OldestServed is the oldest version of an entry that this build proposes, and of a peer that it accepts.
const OldestServed = Fifth

// Serving is the Rule that a cluster, a peer or a replica's state needs before this build serves with it.
const Serving Rule = OldestServed

// supportedText is a string so that the upgrade test can link a build with another range.
var supportedText = "1-6"

// Supported is the range of protocol versions whose entries this build applies.
var Supported = mustParseRange(supportedText)

// Served is the range of protocol versions that a cluster of this build can run.
var Served = Range{Oldest: max(Supported.Oldest, OldestServed), Newest: Supported.Newest}

// Range is an inclusive range of protocol versions.
type Range struct {
	Oldest uint32 `json:"oldest"`
	Newest uint32 `json:"newest"`
}

// ParseRange reverses Range.String.
func ParseRange(text string) (Range, error) {
	oldestText, newestText, _ := strings.Cut(text, "-")
	oldest, oldestErr := strconv.ParseUint(oldestText, 10, 32)
	newest, newestErr := strconv.ParseUint(newestText, 10, 32)
	if oldestErr != nil || newestErr != nil || oldest == 0 || oldest > newest {
		return Range{}, fmt.Errorf("protocol versions are %.24q, expected OLDEST-NEWEST with 0 < OLDEST <= NEWEST", text)
	}
	return Range{uint32(oldest), uint32(newest)}, nil
}

func mustParseRange(text string) Range {
	parsed, err := ParseRange(text)
	if err != nil {
		panic(err)
	}
	return parsed
}

func (r Range) String() string { return fmt.Sprintf("%d-%d", r.Oldest, r.Newest) }

// Contains reports whether version is in r.
func (r Range) Contains(version uint32) bool { return r.Oldest <= version && version <= r.Newest }

// Overlaps reports whether a version is in both ranges.
func (r Range) Overlaps(other Range) bool {
	return max(r.Oldest, other.Oldest) <= min(r.Newest, other.Newest)
}

// Build describes an executable.
type Build struct {
	// Version is the Go module's version, which includes the commit.
	Version string `json:"version"`
	// ProtocolVersions is Served. A node of any release refuses to restart as a build without its cluster's version.
	ProtocolVersions Range `json:"protocol_versions"`
}

// GetBuild describes the running executable.
func GetBuild() Build {
	build := Build{Version: "unknown", ProtocolVersions: Served}
	if info, found := debug.ReadBuildInfo(); found {
		build.Version = info.Main.Version
	}
	return build
}

// CheckSupported returns an error unless this build implements version.
func CheckSupported(version uint32) error {
	if Supported.Contains(version) {
		return nil
	}
	return fmt.Errorf("the protocol version is %d, but this build implements %s; install a build that implements it", version, Supported)
}
