//go:build !linux

package sandbox

import (
	"errors"
	"syscall"
	"time"
)

// runningExecutable is empty, so modules are compiled in the node's process.
const runningExecutable = ""

func getExecutableID() string { return "" }

func getChildAttributes() *syscall.SysProcAttr { return nil }

func setIdlePriority() error { return errors.ErrUnsupported }

func getCPUTime(int) (time.Duration, bool) { return 0, false }
