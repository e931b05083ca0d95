//go:build !linux

package sandbox

import (
	"errors"
	"time"
)

// runningExecutable is empty, so modules are compiled in the node's process.
const runningExecutable = ""

func setIdlePriority() error { return errors.ErrUnsupported }

func getCPUTime(int) (time.Duration, error) { return 0, errors.ErrUnsupported }
