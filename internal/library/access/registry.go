package access

import (
	"sync"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// InitialTokenName names the token that is generated with a cluster.
const InitialTokenName = "initial"

// Registry holds every credential that one node has seen. It is safe for concurrent use.
type Registry struct {
	// initial applies unless the set has a credential of the same token, which then restricts it.
	initial *wire.Credential
	// set is nil until the first Merge.
	set   atomic.Pointer[[]*wire.Credential]
	mutex sync.Mutex
}

// NewRegistry returns a Registry with one administrator's token.
func NewRegistry(initialTokenHash []byte) *Registry {
	return &Registry{initial: &wire.Credential{TokenHash: initialTokenHash, Name: InitialTokenName, Roles: []string{string(RoleAdmin)}}}
}

// Merge adds updates, which may be empty, to the set.
func (r *Registry) Merge(updates []*wire.Credential) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if merged, changed := Merge(r.GetSet(), updates); len(changed) > 0 || !r.IsLoaded() {
		r.set.Store(&merged)
	}
}

// IsLoaded reports whether Merge has been called. Until then the node cannot know of any revocation.
func (r *Registry) IsLoaded() bool { return r.set.Load() != nil }

// GetSet returns what has been merged. The caller must not modify it.
func (r *Registry) GetSet() []*wire.Credential {
	if set := r.set.Load(); set != nil {
		return *set
	}
	return nil
}

// List returns the set with the initial token's credential.
func (r *Registry) List() []*wire.Credential {
	merged, _ := Merge(r.GetSet(), []*wire.Credential{r.initial})
	return merged
}

// Find returns the credential of tokenHash, valid or not, or nil. Comparisons need not
// take constant time: their timing can reveal only a hash, which does not lead to its token.
func (r *Registry) Find(tokenHash []byte) *wire.Credential {
	if credential := Find(r.GetSet(), tokenHash); credential != nil {
		return credential
	}
	return Find([]*wire.Credential{r.initial}, tokenHash)
}
