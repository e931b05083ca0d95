//go:build !linux

package systemloop

func (*Runtime) usePreciseAlarm() {}
