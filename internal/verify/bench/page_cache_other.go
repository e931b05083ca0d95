//go:build !linux

package bench

import (
	"errors"
	"time"
)

var errNoPageCacheLimit = errors.New("a limit on the page cache needs Linux")

func countCachedBytes(string) (int64, time.Time, error) { return 0, time.Time{}, errNoPageCacheLimit }

func dropCachedPages(string) error { return errNoPageCacheLimit }
