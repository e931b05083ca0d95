package systemloop

// A Go timer wakes an idle process twice and up to 1 ms late, because the poller sleeps in whole
// milliseconds, and setting it wakes another thread. A timerfd is a readable descriptor like a socket.

import (
	"context"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// usePreciseAlarm precedes the first delayed task. It keeps the Go timer if the kernel or the poller refuses a timerfd.
func (r *Runtime) usePreciseAlarm() {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	context.AfterFunc(r.ctx, func() { _ = file.Close() })
	if file.SetReadDeadline(time.Time{}) != nil {
		return
	}
	raw, _ := file.SyscallConn() // Fails only for a nil file.
	var setting unix.ItimerSpec
	applySetting := func(descriptor uintptr) {
		// It never blocks, and fails only for invalid arguments.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	}
	r.timers.setAlarm = func(delay time.Duration) {
		setting.Value = unix.NsecToTimespec(int64(max(delay, 1))) // 0 would disarm the timer.
		_ = raw.Control(applySetting)                             // Fails only after Stop.
	}
	r.startGoroutine(func() {
		// The poller is edge-triggered, and each setting clears the count of expiries, so nothing needs to be read.
		_ = raw.Read(func(uintptr) bool {
			r.timers.postDueTasks()
			return false
		})
	})
}
