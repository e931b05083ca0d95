// Package version identifies the build, and the protocol versions that it implements.
//
// A protocol version fixes how log entries are applied, and every stored and
// peer format. A cluster runs one version at a time, which its leaders write into
// each entry. A change to any of those takes a Rule of an unreleased version: keep
// the old behavior for entries of older versions until Oldest passes them.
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

// OldestPeer is the version that the build of every peer must implement, whichever version the cluster runs.
// Nodes rely on the messages of that build: execution on append, restart markers, read checks and relayed contacts.
const OldestPeer = Third

// supportedText is a string so that the upgrade test can link a build with another range.
var supportedText = "1-6"

// Supported is the range of protocol versions that this build implements.
var Supported = mustParseRange(supportedText)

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
	Version          string `json:"version"`
	ProtocolVersions Range  `json:"protocol_versions"`
}

// GetBuild describes the running executable.
func GetBuild() Build {
	build := Build{Version: "unknown", ProtocolVersions: Supported}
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
