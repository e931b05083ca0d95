package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

func TestDroppedFrameStaysDroppedWhenItsPayloadIsCompleted(t *testing.T) {
	const record = "record"
	scheduler := simloop.NewScheduler(1)
	device, taskLoop := simdisk.New(scheduler), scheduler.NewProcess().NewLoop("storage")
	openLog := func() (opened *WAL, replayed string) {
		config := Config{Disk: device, WriteLoop: taskLoop, FileLoop: taskLoop, MinSegmentBytes: 4096, MaxSegmentBytes: 4096}
		opened, err := Open(config, true, func(_ uint64, records []byte) error {
			replayed += string(records)
			return nil
		})
		require.NoError(t, err)
		return opened, replayed
	}
	log, _ := openLog()
	position := log.Append(len(record), func(destination []byte) { copy(destination, record) }, 0, nil)
	scheduler.RunFor(time.Second)
	file, err := device.OpenFile(formatSegmentName(1))
	require.NoError(t, err)

	for _, step := range []struct{ payload, expected string }{{record, record}, {"torn", ""}, {record, ""}} {
		_, err = file.WriteAt([]byte(step.payload), int64(position))
		require.NoError(t, err)
		_, replayed := openLog()
		require.Equal(t, step.expected, replayed)
	}
}

func TestFrameIsWrittenWhenItsEarliestRecordIsDue(t *testing.T) {
	scheduler := simloop.NewScheduler(1)
	device, taskLoop := simdisk.New(scheduler), scheduler.NewProcess().NewLoop("storage")
	device.SyncDelay = 0
	config := Config{Disk: device, WriteLoop: taskLoop, FileLoop: taskLoop, MinSegmentBytes: 4096, MaxSegmentBytes: 4096}
	log, err := Open(config, true, func(uint64, []byte) error { return nil })
	require.NoError(t, err)
	var syncMillis []time.Duration
	for _, delays := range [][]time.Duration{{9, 2, 5}, {8}, {0}} {
		for _, delay := range delays {
			log.Append(1, func([]byte) {}, delay*time.Millisecond, func() { syncMillis = append(syncMillis, scheduler.GetElapsed()/time.Millisecond) })
		}
		scheduler.RunUntil(time.Second, func() bool { return log.GetWriteDelay() == 0 && log.GetSyncedEnd() == log.end })
	}
	require.Equal(t, []time.Duration{2, 2, 2, 10, 10}, syncMillis)
	require.EqualValues(t, 3, log.GetStatistics().SyncCount)
}
