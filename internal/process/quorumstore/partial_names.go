package quorumstore

// A name that only a minority has disappears from the union while its holder does not answer. A restore could then observe
// a segment and omit it from its cut. Its nodes would find the observation unchanged after the old cluster has completed
// that segment, and has paid. A read-only Store cannot complete the write, so its listing fails instead of shrinking.

import (
	"fmt"
	"slices"
	"sync"
)

// listingKey identifies the arguments of a listing.
type listingKey struct {
	prefix      string
	isRecursive bool
}

// partialNames are the names that a read-only Store has listed from a minority. It is safe for concurrent use.
type partialNames struct {
	mutex sync.Mutex
	// byListing has sorted values, which are never modified.
	byListing map[listingKey][]string
}

// getNames must precede the listing that has to include them.
func (p *partialNames) getNames(key listingKey) []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.byListing[key]
}

func (p *partialNames) addNames(key listingKey, names []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byListing == nil {
		p.byListing = map[listingKey][]string{}
	}
	if len(names) > 0 {
		p.byListing[key] = mergeListings([][]string{p.byListing[key], names})
	}
}

// VanishedError accompanies the result of a listing that lacks names which an earlier one has had from a minority.
// A caller that knows them to be replaced may use that result.
type VanishedError struct{ Names []string }

func (e *VanishedError) Error() string {
	return fmt.Sprintf("%s was listed by only one location, which no longer shows it; repeat the command", e.Names[0])
}

// requireListed takes sorted names.
func requireListed(names, expectedNames []string) error {
	vanished := slices.DeleteFunc(slices.Clone(expectedNames), func(name string) bool {
		_, found := slices.BinarySearch(names, name)
		return found
	})
	if len(vanished) > 0 {
		return &VanishedError{vanished}
	}
	return nil
}
