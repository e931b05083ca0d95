package restore

import (
	"errors"
	"log/slog"

	"github.com/nivara-health/quorate/internal/contract/loop/systemloop"
	"github.com/nivara-health/quorate/internal/process/memorybudget"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

// offlineStore is a store that runs no replica.
type offlineStore struct {
	*storage.Store
	loops           *systemloop.Runtime
	stopEnforcement func()
}

func openOfflineStore(disk *osdisk.Disk) (*offlineStore, error) {
	loops := systemloop.New()
	store, err := storage.Open(storage.Options{Disk: disk, Runtime: loops, Logger: slog.Default(), MapSpillFile: disk.GetSpillMapper()})
	if err != nil {
		loops.Stop()
		return nil, err
	}
	return &offlineStore{store, loops, memorybudget.StartEnforcement(store, 1)}, nil
}

// closeStore makes the store durable.
func (s *offlineStore) closeStore() error {
	defer s.loops.Stop()
	defer s.stopEnforcement()
	return errors.Join(s.Close(), s.Err())
}

// useOfflineStore opens the store in dataDirectory for action, and then makes it durable.
func useOfflineStore(dataDirectory string, options osdisk.Options, action func(*storage.Store) error) error {
	options.Logger = slog.Default()
	disk, err := osdisk.Open(dataDirectory, options)
	if err != nil {
		return err
	}
	defer disk.Close()
	store, err := openOfflineStore(disk)
	if err != nil {
		return err
	}
	return errors.Join(action(store.Store), store.closeStore())
}
