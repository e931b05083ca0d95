package config

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"path/filepath"
	"slices"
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
	// Zone is the zone of the nodes with which the location would be lost, or "". Only the status uses it.
	Zone string `json:"zone,omitempty"`
	// LinkFiles name the files of package linkfile that delay each call and its answer. They are empty
	// by default; only emulated regions set them (journal/region-latency.md).
	LinkFiles [2]string `json:"link_files,omitzero"`
}

// IsS3 reports whether URL names a bucket and not a directory.
func (b *BlobStore) IsS3() bool { return strings.HasPrefix(b.URL, "s3://") }

// ResolvePaths makes the paths that are relative to directory absolute.
func (b *BlobStore) ResolvePaths(directory string) error {
	if strings.Contains(b.URL, "://") {
		return resolvePathFields(directory, &b.KeyFile, &b.LinkFiles[0], &b.LinkFiles[1])
	}
	return resolvePathFields(directory, &b.URL, &b.KeyFile, &b.LinkFiles[0], &b.LinkFiles[1])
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
	// OtherLocations hold the same objects as URL, under the same keys. The archive itself records which of them count.
	OtherLocations []ArchiveLocation `json:"other_locations,omitempty"`
	// LocalLeafCount is how many of its newest leaves a partition keeps after archiving them. 0 selects 32,768.
	LocalLeafCount uint64 `json:"local_leaf_count,omitempty"`
	// MaxBacklogBytes is the size of a partition's unarchived ledger at which it refuses commands. 0 selects 4 GiB.
	MaxBacklogBytes uint64 `json:"max_backlog_bytes,omitempty"`
	// AssumeCurrentUntil is parsed only to refuse it.
	AssumeCurrentUntil time.Time `json:"assume_current_until,omitzero"`
}

// ReplicatedLocationCount is the number of locations of an archive that has more than one.
const ReplicatedLocationCount = 3

// ArchiveLocation has the fields of BlobStore that differ between the locations of an archive.
type ArchiveLocation struct {
	URL             string    `json:"url"`
	AccessKeyID     string    `json:"access_key_id,omitempty"`
	SecretAccessKey string    `json:"secret_access_key,omitempty"`
	Zone            string    `json:"zone,omitempty"`
	LinkFiles       [2]string `json:"link_files,omitzero"`
}

// MakeArchive returns the Archive at locationURLs, without static credentials.
func MakeArchive(locationURLs []string, keyFile string) Archive {
	archive := Archive{BlobStore: BlobStore{KeyFile: keyFile}}
	for index, locationURL := range locationURLs {
		if index == 0 {
			archive.URL = locationURL
		} else {
			archive.OtherLocations = append(archive.OtherLocations, ArchiveLocation{URL: locationURL})
		}
	}
	return archive
}

// ListLocations returns the location at URL, and then the others.
func (a *Archive) ListLocations() []BlobStore {
	locations := []BlobStore{a.BlobStore}
	for _, other := range a.OtherLocations {
		locations = append(locations, BlobStore{other.URL, a.KeyFile, other.AccessKeyID, other.SecretAccessKey, other.Zone, other.LinkFiles})
	}
	return locations
}

// ListURLs returns the URLs of ListLocations.
func (a *Archive) ListURLs() (locationURLs []string) {
	for _, location := range a.ListLocations() {
		locationURLs = append(locationURLs, location.URL)
	}
	return locationURLs
}

// ResolvePaths makes the paths that are relative to directory absolute. It modifies no copy of a.
func (a *Archive) ResolvePaths(directory string) error {
	err := a.BlobStore.ResolvePaths(directory)
	a.OtherLocations = slices.Clone(a.OtherLocations)
	for index := range a.OtherLocations {
		other := &a.OtherLocations[index]
		if err == nil && !strings.Contains(other.URL, "://") {
			err = resolvePathFields(directory, &other.URL)
		}
		err = errors.Join(err, resolvePathFields(directory, &other.LinkFiles[0], &other.LinkFiles[1]))
	}
	return err
}

// Validate returns an error that names the first invalid field.
func (a *Archive) Validate() error { return ValidateLocations(a.ListLocations()) }

// ValidateLocations takes a result of ListLocations.
func ValidateLocations(locations []BlobStore) error {
	if len(locations) < 1 || len(locations) > ReplicatedLocationCount {
		return fmt.Errorf("found %d locations, expected 1 to %d", len(locations), ReplicatedLocationCount)
	}
	for index, location := range locations {
		if err := location.Validate(); err != nil && index > 0 {
			return fmt.Errorf("other_locations[%d]: %w", index-1, err)
		} else if err != nil {
			return err
		}
		for _, earlier := range locations[:index] {
			if path, earlierPath := location.getNormalizedPath(), earlier.getNormalizedPath(); strings.HasPrefix(path, earlierPath) ||
				strings.HasPrefix(earlierPath, path) {
				return fmt.Errorf("the locations %s and %s are the same or nested, expected separate ones", earlier.URL, location.URL)
			}
		}
	}
	return nil
}

// getNormalizedPath requires a valid URL. Its result ends with a slash.
func (b *BlobStore) getNormalizedPath() string {
	if location, err := url.Parse(b.URL); err == nil && b.IsS3() {
		return location.Query().Get("endpoint") + " " + path.Join(location.Host, location.Path) + "/"
	}
	return filepath.Clean(b.URL) + "/"
}

// checkArchive refuses an archive that would be lost with the data directory. It requires absolute paths.
func (n *Node) checkArchive() error {
	if !n.Archive.AssumeCurrentUntil.IsZero() {
		return errors.New("archive: assume_current_until is no longer supported, because an effect is sent only once the archive has it; remove the field")
	}
	for _, path := range append(n.Archive.ListURLs(), n.Archive.KeyFile) {
		if relativePath, err := filepath.Rel(n.DataDirectory, path); err == nil && filepath.IsLocal(relativePath) {
			return fmt.Errorf("archive: %s is inside data_directory, expected it outside", path)
		}
	}
	return nil
}
