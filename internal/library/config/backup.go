package config

import (
	"cmp"
	"fmt"
	"path/filepath"
	"time"
)

// The defaults and bounds of Backup.
const (
	DefaultBackupInterval     = time.Hour
	DefaultFullBackupInterval = 7 * 24 * time.Hour
	DefaultBackupMiBPerSecond = 100
	MinBackupInterval         = time.Second
)

// Backup makes the nodes write backups. All of them must have the same URL, and reach the same objects there.
type Backup struct {
	BlobStore
	// Interval is the time from one backup to the next.
	Interval Duration `json:"interval,omitzero"`
	// FullInterval is the time from one full backup to the next. Those in between are incremental.
	FullInterval Duration `json:"full_interval,omitzero"`
	// MaxMiBPerSecond limits what each node writes, before compression.
	MaxMiBPerSecond uint32 `json:"max_mib_per_second,omitempty"`
}

// IsEnabled reports whether the config has the section.
func (b *Backup) IsEnabled() bool { return *b != Backup{} }

// GetInterval returns Interval, or its default.
func (b *Backup) GetInterval() time.Duration {
	return cmp.Or(time.Duration(b.Interval), DefaultBackupInterval)
}

// GetFullInterval returns FullInterval, or its default.
func (b *Backup) GetFullInterval() time.Duration {
	return cmp.Or(time.Duration(b.FullInterval), DefaultFullBackupInterval)
}

// GetMaxBytesPerSecond returns MaxMiBPerSecond, or its default, in bytes.
func (b *Backup) GetMaxBytesPerSecond() int64 {
	return int64(cmp.Or(b.MaxMiBPerSecond, DefaultBackupMiBPerSecond)) << 20
}

// GetSchedule returns b without what only its machine may know.
func (b *Backup) GetSchedule() Backup {
	return Backup{BlobStore{URL: b.URL}, b.Interval, b.FullInterval, b.MaxMiBPerSecond}
}

// Validate returns an error that names the first invalid field.
func (b *Backup) Validate() error {
	switch {
	case !b.IsEnabled():
		return nil
	case b.GetInterval() < MinBackupInterval:
		return fmt.Errorf("interval is %s, expected at least %s", b.GetInterval(), MinBackupInterval)
	case b.GetFullInterval() < MinBackupInterval:
		return fmt.Errorf("full_interval is %s, expected at least %s", b.GetFullInterval(), MinBackupInterval)
	}
	return b.BlobStore.Validate()
}

func (n *Node) checkBackup() error {
	for _, path := range []string{n.Backup.URL, n.Backup.KeyFile} {
		if relativePath, err := filepath.Rel(n.DataDirectory, path); err == nil && filepath.IsLocal(relativePath) {
			return fmt.Errorf("backup: %s is inside data_directory, expected it outside", path)
		}
	}
	return nil
}
