// Command racy has a data race if it has an argument, and is then killed.
package main

import (
	"os"
	"syscall"
	"time"
)

var counter int

func main() {
	if len(os.Args) > 1 {
		for range 100 {
			go func() { counter++ }()
			time.Sleep(time.Millisecond)
			counter++
		}
	}
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
}
