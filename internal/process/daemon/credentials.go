package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
)

const (
	credentialFormatVersion = 1
	catalogPollInterval     = 20 * time.Millisecond
)

// credentialFile stores a registry, so that a revocation survives an old or empty data directory.
type credentialFile struct {
	path      string
	clusterID string
	registry  *access.Registry

	saveMutex sync.Mutex
	// saved is what the file holds, if isSaved.
	saved   []*wire.Credential
	isSaved bool
}

func openCredentialFile(path, clusterID string, registry *access.Registry) (*credentialFile, error) {
	file := &credentialFile{path: path, clusterID: clusterID, registry: registry}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	}
	var set *wire.CredentialSet
	if err == nil {
		set, err = parseCredentialSet(content)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s (replace it with another node's, or delete it): %w", path, err)
	}
	if set.ClusterId == clusterID {
		registry.Merge(set.Credentials)
		file.saved, file.isSaved = registry.GetSet(), true
	}
	return file, nil
}

func parseCredentialSet(content []byte) (*wire.CredentialSet, error) {
	set := &wire.CredentialSet{}
	if err := protojson.Unmarshal(content, set); err != nil {
		return nil, err
	}
	if set.FormatVersion != credentialFormatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", set.FormatVersion, credentialFormatVersion)
	}
	for index, credential := range set.Credentials {
		if err := access.Validate(credential); err != nil {
			return nil, fmt.Errorf("credentials[%d]: %w", index, err)
		}
	}
	return set, nil
}

// SaveCredentials implements server.Host.
func (f *credentialFile) SaveCredentials() error {
	f.saveMutex.Lock()
	defer f.saveMutex.Unlock()
	credentials := f.registry.GetSet()
	if f.isSaved && slices.Equal(credentials, f.saved) {
		return nil
	}
	content, err := protojson.Marshal(&wire.CredentialSet{FormatVersion: credentialFormatVersion, ClusterId: f.clusterID, Credentials: credentials})
	if err == nil {
		err = config.WriteFileAtomically(f.path, content)
	}
	f.saved, f.isSaved = credentials, err == nil
	return err
}

// synchronizeCredentials stores the catalog's credentials, and gives the control group those that it
// lacks: the token of this node's config, revocations made while it was down, and whatever it lost by returning to old disks.
func (h *host) synchronizeCredentials(ctx context.Context) error {
	current := h.GetCatalog()
	for ; current == nil; current = h.GetCatalog() {
		// The config's token is valid from the first catalog on, so it must not wait for the next synchronization.
		if !delay.SleepFor(ctx, catalogPollInterval) {
			return nil
		}
	}
	h.registry.Merge(current.GetCredentials())
	return errors.Join(h.SaveCredentials(), sendMissingCredentials(current.GetCredentials(), h.registry.List(), func(batch []*wire.Credential) error {
		merge := &wire.AdministrationRequest_MergeCredentials{MergeCredentials: &wire.CredentialSet{Credentials: batch}}
		return h.administer(ctx, &wire.AdministrationRequest{Operation: merge})
	}))
}

// sendMissingCredentials sends what known adds to stored. New tokens have a batch of their own, since a full cluster refuses it whole.
func sendMissingCredentials(stored, known []*wire.Credential, send func(batch []*wire.Credential) error) (err error) {
	var restrictions, additions []*wire.Credential
	_, missing := access.Merge(stored, known)
	for _, credential := range missing {
		if credential.Revoked || access.Find(stored, credential.TokenHash) != nil {
			restrictions = append(restrictions, credential)
		} else {
			additions = append(additions, credential)
		}
	}
	for _, batch := range [][]*wire.Credential{restrictions, additions} {
		if len(batch) > 0 {
			err = errors.Join(err, send(batch))
		}
	}
	return err
}
