//go:build !linux

package localcluster

import (
	"errors"
	"fmt"
	"syscall"
)

func getChildAttributes() *syscall.SysProcAttr { return nil }

func pinCurrentThread(cpus []int) error {
	if len(cpus) == 0 {
		return nil
	}
	return fmt.Errorf("pinning to CPUs requires Linux: %w", errors.ErrUnsupported)
}

// ReadUsage returns the resource use of a process on this machine.
func ReadUsage(int) (Usage, error) {
	return Usage{}, fmt.Errorf("reading a process's usage requires Linux: %w", errors.ErrUnsupported)
}
