package osdisk

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A compaction pauses for at most maxPauseRatio times as long as it has worked, and at most maxPause at a time.
	maxPauseRatio        = 3
	maxPause             = 50 * time.Millisecond
	backlogCheckInterval = 200 * time.Millisecond
)

// compactionPacer slows compactions down while level 0 is shallow. All replicas fill level 0
// together, and at full speed each takes a core for seconds, which delays commands on a busy machine.
type compactionPacer struct {
	// db is nil while the engine opens or closes, when compactions run at full speed.
	db atomic.Pointer[pebble.DB]
}

// getPause returns the pause after workTime. It falls to zero at twice the depth that starts a compaction.
func getPause(workTime time.Duration, sublevelCount int) time.Duration {
	spareCount := min(max(2*compactionSublevels-sublevelCount, 0), compactionSublevels)
	return min(workTime*time.Duration(maxPauseRatio*spareCount)/compactionSublevels, maxPause)
}

func (p *compactionPacer) wrapWriter(writer io.Writer) io.Writer {
	return &pacedWriter{Writer: writer, pacer: p, resumeTime: time.Now()}
}

// pacedWriter stops its compaction, which waits for each block to be written.
type pacedWriter struct {
	io.Writer
	pacer                 *compactionPacer
	resumeTime, checkTime time.Time
	sublevelCount         int
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	if db := w.pacer.db.Load(); db != nil {
		if time.Since(w.checkTime) > backlogCheckInterval {
			w.sublevelCount, w.checkTime = int(db.Metrics().Levels[0].Sublevels), time.Now()
		}
		time.Sleep(getPause(time.Since(w.resumeTime), w.sublevelCount))
		w.resumeTime = time.Now()
	}
	return w.Writer.Write(data)
}
