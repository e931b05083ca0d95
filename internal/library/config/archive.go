package config

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
	"time"
)

// BlobStore locates encrypted object storage.
type BlobStore struct {
	// URL is the path of a directory, or s3://BUCKET/PREFIX with the optional parameters region and endpoint.
	URL string `json:"url"`
	// KeyFile holds the encryption keys, one a line. The first encrypts.
	KeyFile string `json:"key_file"`
	// Without AccessKeyID and SecretAccessKey, S3 is accessed with the AWS default credential chain.
	AccessKeyID     string `json:"access_key_id,omitempty"`
	SecretAccessKey string `json:"secret_access_key,omitempty"`
}

// IsS3 reports whether URL names a bucket and not a directory.
func (b *BlobStore) IsS3() bool { return strings.HasPrefix(b.URL, "s3://") }

// ResolvePaths makes the paths that are relative to directory absolute.
func (b *BlobStore) ResolvePaths(directory string) error {
	if strings.Contains(b.URL, "://") {
		return resolvePathFields(directory, &b.KeyFile)
	}
	return resolvePathFields(directory, &b.URL, &b.KeyFile)
}

// Validate returns an error that names the first invalid field.
func (b *BlobStore) Validate() error {
	switch {
	case b.URL == "":
		return errors.New("url is empty")
	case b.KeyFile == "":
		return errors.New("key_file is empty")
	case (b.AccessKeyID == "") != (b.SecretAccessKey == ""):
		return errors.New("only one of access_key_id and secret_access_key is set, expected both or neither")
	case !b.IsS3() && strings.Contains(b.URL, "://"):
		return errors.New("url has an unsupported scheme, expected a directory path or s3://BUCKET/PREFIX")
	case !b.IsS3():
		return nil
	}
	location, err := url.Parse(b.URL)
	if err != nil || location.Host == "" || location.User != nil {
		return errors.New("url is malformed, expected s3://BUCKET/PREFIX")
	}
	for name := range location.Query() {
		if name != "region" && name != "endpoint" {
			return fmt.Errorf("url has the parameter %q, expected region or endpoint", name)
		}
	}
	return nil
}

// These hold across releases, since a restored cluster and its original can have different builds.
const (
	// ArchiveLeaseDuration is how long a cluster may pay after the start of a check that found no later restore.
	ArchiveLeaseDuration = 16 * time.Second
	// PredecessorStopTime is how long a restored node waits between recording its restore and starting its replicas.
	PredecessorStopTime = 11 * time.Second
)

// Archive configures the archiving of the audit ledger. All nodes must reach the same objects.
type Archive struct {
	BlobStore
	// LocalLeafCount is how many of its newest leaves a partition keeps after archiving them. 0 selects 32,768.
	LocalLeafCount uint64 `json:"local_leaf_count,omitempty"`
	// MaxBacklogBytes is the size of a partition's unarchived ledger at which it refuses commands. 0 selects 4 GiB.
	MaxBacklogBytes uint64 `json:"max_backlog_bytes,omitempty"`
	// AssumeCurrentUntil is parsed only to refuse it.
	AssumeCurrentUntil time.Time `json:"assume_current_until,omitzero"`
}

// checkArchive refuses an archive that would be lost with the data directory. It requires absolute paths.
func (n *Node) checkArchive() error {
	if !n.Archive.AssumeCurrentUntil.IsZero() {
		return errors.New("archive: assume_current_until is no longer supported, because an effect is sent only once the archive has it; remove the field")
	}
	for _, path := range []string{n.Archive.URL, n.Archive.KeyFile} {
		if relativePath, err := filepath.Rel(n.DataDirectory, path); err == nil && filepath.IsLocal(relativePath) {
			return fmt.Errorf("archive: %s is inside data_directory, expected it outside", path)
		}
	}
	return nil
}
