//go:build !linux

package bench

func readCPUModel() string { return "" }
