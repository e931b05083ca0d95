// Package handlerlog carries the messages and panics of handlers from the nodes
// of a development cluster to the terminal. They may contain patient data, so
// they have their own file, which a node writes only on request.
package handlerlog

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"time"

	"github.com/nivara-health/quorate/internal/library/delay"
)

const (
	pollInterval = 50 * time.Millisecond
	// maxTrackedCount bounds the memory of a Follower. Beyond it, a message may be reported twice.
	maxTrackedCount = 100_000
)

// Record is one line of the file.
type Record struct {
	// Time is the log time that the handler saw.
	Time time.Time `json:"time"`
	// Handler is the module's name, a dot and the handler's name.
	Handler string `json:"handler"`
	// Invocation is equal on the replicas that run the same invocation.
	Invocation string `json:"invocation"`
	Message    string `json:"message"`
}

// NewWriter returns a function, safe for concurrent use, that appends a record to file.
func NewWriter(file *os.File) func(Record) {
	// A failed write must not change a handler's outcome.
	return func(record Record) { _ = json.NewEncoder(file).Encode(record) }
}

// Follower merges the files of several nodes, and reports a message once although each replica writes it.
type Follower struct {
	start   time.Time
	sources []*source
	// reportedCounts holds the highest count of a record in any source.
	reportedCounts map[Record]int
}

type source struct {
	path   string
	offset int64
	counts map[Record]int
}

// NewFollower ignores invocations before start, which a restarted node repeats from its log.
func NewFollower(paths []string, start time.Time) *Follower {
	f := &Follower{start: start, reportedCounts: map[Record]int{}}
	for _, path := range paths {
		f.sources = append(f.sources, &source{path: path, counts: map[Record]int{}})
	}
	return f
}

// Run calls report for each new record until ctx ends or a file cannot be read.
func (f *Follower) Run(ctx context.Context, report func(Record)) error {
	for {
		for _, source := range f.sources {
			if err := f.readNewRecords(source, report); err != nil {
				return err
			}
		}
		if !delay.SleepFor(ctx, pollInterval) {
			return nil
		}
	}
}

func (f *Follower) readNewRecords(source *source, report func(Record)) error {
	file, err := os.Open(source.path)
	if err != nil {
		return err
	}
	defer file.Close()
	// The bound of one pass keeps the sources close to each other.
	const maxPassBytes = 1 << 20
	for reader := bufio.NewReader(io.NewSectionReader(file, source.offset, maxPassBytes)); ; {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		source.offset += int64(len(line))
		// A killed node may leave a partial line.
		if record := (Record{}); json.Unmarshal(line, &record) == nil && f.isNew(source, record) {
			report(record)
		}
	}
}

func (f *Follower) isNew(origin *source, record Record) bool {
	if record.Time.Before(f.start) {
		return false
	}
	if len(f.reportedCounts) == maxTrackedCount {
		clear(f.reportedCounts)
		for _, source := range f.sources {
			clear(source.counts)
		}
	}
	record.Time = time.Time{}
	if origin.counts[record]++; origin.counts[record] <= f.reportedCounts[record] {
		return false
	}
	f.reportedCounts[record]++
	return true
}
