package provision

import (
	"cmp"

	"github.com/nivara-health/quorate/internal/library/config"
)

// DefaultBackupKeysName is the name of the backups' key file in a cluster's directory.
const DefaultBackupKeysName = "backup-keys"

func applyBackupDefaults(backup config.Backup) config.Backup {
	if backup.IsEnabled() {
		backup.KeyFile = cmp.Or(backup.KeyFile, DefaultBackupKeysName)
	}
	return backup
}

// createBackupKey keeps an existing key file.
func createBackupKey(directory string, backup config.Backup) error {
	if !backup.IsEnabled() {
		return nil
	}
	return createArchiveKey(directory, config.Archive{BlobStore: backup.BlobStore})
}
