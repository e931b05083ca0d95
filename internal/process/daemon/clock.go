package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/node"
)

const (
	wallOffsetPollInterval = 20 * time.Millisecond
	// baselineFormat holds the boot ID and the clock guard's baseline.
	baselineFormat = "quorate-clock 1 %s %d\n"
)

// configureClock gives the clock guard the machine's uptime and, within one boot,
// its saved baseline. That file lies beside the config, so it outlives the data directory.
func (i *instance) configureClock(nodeConfig *node.Config) {
	fileLoop := i.runtime.NewLoop("clock-file")
	if i.config.WallOffsetFile != "" {
		i.logger.Warn("wall_offset_file is set; use it only in fault tests", "path", i.config.WallOffsetFile)
		i.followWallOffset(fileLoop)
	}
	nodeConfig.GetUptime = systemUptime.getUptime
	bootID := readBootID()
	if bootID == "" {
		return
	}
	path := i.getStatePath() + ".clock"
	nodeConfig.SavedClockBaseline = readBaseline(path, bootID)
	nodeConfig.SaveClockBaseline = func(baseline int64) {
		fileLoop.Post(func() {
			if err := config.WriteFileAtomically(path, fmt.Appendf(nil, baselineFormat, bootID, baseline)); err != nil {
				i.logger.Error("cannot save the clock baseline; a step across the next restart would go unnoticed", "error", err)
			}
		})
	}
}

// readBaseline returns 0 unless path holds a baseline of this boot.
func readBaseline(path, bootID string) int64 {
	content, _ := os.ReadFile(path)
	var savedBootID string
	var baseline int64
	if _, err := fmt.Sscanf(string(content), baselineFormat, &savedBootID, &baseline); err != nil || savedBootID != bootID {
		return 0
	}
	return baseline
}

// followWallOffset applies the offset file now and periodically. An absent
// file means no offset. An empty one, as in the middle of a write, changes nothing.
func (i *instance) followWallOffset(fileLoop loop.Loop) {
	var previous string
	update := func() {
		content, err := os.ReadFile(i.config.WallOffsetFile)
		text := strings.TrimSpace(string(content))
		if errors.Is(err, fs.ErrNotExist) {
			text = "0"
		}
		if text == "" || text == previous {
			return
		}
		previous = text
		offset, err := time.ParseDuration(text)
		if err != nil {
			i.logger.Error("ignoring wall_offset_file", "error", err)
			return
		}
		i.runtime.SetWallOffset(offset)
	}
	update()
	loop.PostEvery(fileLoop, wallOffsetPollInterval, update)
}
