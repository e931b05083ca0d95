package bench

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

func countCachedBytes(path string) (byteCount int64, modificationTime time.Time, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, modificationTime, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, modificationTime, err
	}
	var statistics unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &statistics, 0); err != nil {
		return 0, modificationTime, fmt.Errorf("cachestat of %s, which needs Linux 6.5: %w", path, err)
	}
	return int64(statistics.Cache) * int64(os.Getpagesize()), info.ModTime(), nil
}

func dropCachedPages(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
