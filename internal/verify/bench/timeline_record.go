package bench

// A record holds every operation of a generator's trials. Percentiles and gaps cannot be combined from several
// reports, so MergeTimelines computes them again from the operations.

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"
)

const (
	recordVersion = 1
	// recordResolution is the unit of a record's times, and the precision of the report.
	recordResolution = 100 * time.Microsecond
	// readProviderOffset marks a read in recordedTrial.ProviderOffsets.
	readProviderOffset = -1
)

// timelineRecord is the content of a file: gob, compressed with gzip.
type timelineRecord struct {
	Version int
	// GeneratorID is random.
	GeneratorID    uint64
	PartitionCount int
	Trials         []recordedTrial
}

// recordedTrial has one element for each operation in each of its last five fields, which compress well.
type recordedTrial struct {
	StartTime     time.Time
	Duration      time.Duration
	OfferedRate   int
	LeaderChanges []leaderChange
	// AnswerDeltas are the times since the previous element's answer, or StartTime.
	AnswerDeltas, Latencies []int32
	// ProviderOffsets are the distances from the home to the provider's partition, modulo the partition count.
	HomePartitions, ProviderOffsets []int16
	HasReceipts                     []bool
}

func encodeTrial(trial *timelineTrial) recordedTrial {
	encoded := recordedTrial{
		StartTime: trial.commands.origin, Duration: trial.duration, OfferedRate: trial.offeredRate,
		LeaderChanges: trial.leaderChanges,
	}
	countUnits := func(duration time.Duration) int32 { return int32(duration.Round(recordResolution) / recordResolution) }
	var previousAnswerTime int32
	appendEvent := func(event commandEvent, providerOffset int32) {
		answerTime := countUnits(event.answerTime)
		encoded.AnswerDeltas, previousAnswerTime = append(encoded.AnswerDeltas, answerTime-previousAnswerTime), answerTime
		encoded.Latencies = append(encoded.Latencies, countUnits(event.answerTime-event.intendedTime))
		encoded.HomePartitions = append(encoded.HomePartitions, int16(event.homePartition))
		encoded.ProviderOffsets = append(encoded.ProviderOffsets, int16(providerOffset))
		encoded.HasReceipts = append(encoded.HasReceipts, event.hasReceipt)
	}
	partitionCount := int32(trial.commands.partitionCount)
	for event := range trial.commands.iterateEvents {
		appendEvent(event, (event.providerPartition-event.homePartition+partitionCount)%partitionCount)
	}
	for event := range trial.reads.iterateEvents {
		appendEvent(event, readProviderOffset)
	}
	return encoded
}

// addRecordedTrial adds the operations of one generator to t.
func (t *timelineTrial) addRecordedTrial(recorded *recordedTrial) error {
	answerTime := recorded.StartTime.Sub(t.commands.origin)
	if answerTime.Abs() >= trialSeparation || recorded.Duration != t.duration {
		return fmt.Errorf("it starts at %s and lasts %s, expected %s and %s; use the same --start-at and durations",
			recorded.StartTime.UTC().Format(time.RFC3339), recorded.Duration,
			t.commands.origin.UTC().Format(time.RFC3339), t.duration)
	}
	t.offeredRate += recorded.OfferedRate
	t.leaderChanges = append(t.leaderChanges, recorded.LeaderChanges...)
	for index, delta := range recorded.AnswerDeltas {
		answerTime += time.Duration(delta) * recordResolution
		home, providerOffset := int32(recorded.HomePartitions[index]), int32(recorded.ProviderOffsets[index])
		events := t.commands
		if providerOffset == readProviderOffset {
			events, providerOffset = t.reads, 0
		}
		events.appendEvent(commandEvent{
			intendedTime: answerTime - time.Duration(recorded.Latencies[index])*recordResolution, answerTime: answerTime,
			homePartition: home, providerPartition: (home + providerOffset) % int32(events.partitionCount),
			hasReceipt: recorded.HasReceipts[index],
		})
	}
	return nil
}

func (r *timelineRecord) writeFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.HuffmanOnly) // The level is valid.
	return errors.Join(gob.NewEncoder(compressor).Encode(r), compressor.Close(), file.Close())
}

func readTimelineRecord(path string) (*timelineRecord, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	record := &timelineRecord{}
	content, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(content).Decode(record)
	}
	if err == nil {
		// The checksum is verified at the end of the stream.
		_, err = io.Copy(io.Discard, content)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a complete file of --record: %w", path, err)
	}
	if record.Version != recordVersion || len(record.Trials) == 0 {
		return nil, fmt.Errorf("%s has version %d and %d trials, expected version %d and at least one trial",
			path, record.Version, len(record.Trials), recordVersion)
	}
	return record, nil
}

func readTimelineRecords(paths []string) (records []*timelineRecord, err error) {
	for _, path := range paths {
		record, err := readTimelineRecord(path)
		if err != nil {
			return nil, err
		}
		hasSameGenerator := func(other *timelineRecord) bool { return other.GeneratorID == record.GeneratorID }
		if index := slices.IndexFunc(records, hasSameGenerator); index >= 0 {
			return nil, fmt.Errorf("%s and %s are from the same generator, expected each once", paths[index], path)
		}
		if records = append(records, record); record.PartitionCount != records[0].PartitionCount {
			return nil, fmt.Errorf("%s has %d partitions, expected %d", path, record.PartitionCount, records[0].PartitionCount)
		}
	}
	return records, nil
}

// MergeTimelines returns the report that one generator would have printed for the operations of all records at paths.
// A trial that some generators skipped has the offered rate of the others.
func MergeTimelines(paths []string, options ReportOptions) (*TimelineReport, error) {
	records, err := readTimelineRecords(paths)
	if err != nil {
		return nil, err
	}
	report := &TimelineReport{}
	for trialIndex := 0; ; trialIndex++ {
		var merged *timelineTrial
		for index, record := range records {
			if trialIndex >= len(record.Trials) {
				continue
			}
			recorded := &record.Trials[trialIndex]
			if merged == nil {
				merged = newTimelineTrial(record.PartitionCount, recorded.StartTime, recorded.Duration)
			}
			if err := merged.addRecordedTrial(recorded); err != nil {
				return nil, fmt.Errorf("%s, trial %d: %w", paths[index], trialIndex+1, err)
			}
		}
		if merged == nil {
			return report, nil
		}
		if err := options.validateInterval(merged.duration); err != nil {
			return nil, err
		}
		if err := options.validatePartitions(merged.commands.partitionCount); err != nil {
			return nil, err
		}
		report.addTrial(merged, options)
	}
}
