// Package linkfile reads the files that describe one direction of an emulated link between two regions.
package linkfile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/library/delay"
)

const (
	// MaxDelay bounds Condition.Delay.
	MaxDelay = 10 * time.Second
	// PollInterval is how often a reader looks for a change.
	PollInterval = 50 * time.Millisecond

	silentText = "silent"
)

// Condition is the content of a file: "silent", a delay such as "12.5ms", or a delay and a loss such as "12.5ms 2%".
type Condition struct {
	// IsSilent holds all bytes until the condition changes.
	IsSilent bool
	// Delay is the time in this direction.
	Delay time.Duration
	// LossPercent is the share of writes that arrive only after a retransmission timeout.
	LossPercent float64
}

// String returns the text that Parse accepts.
func (c Condition) String() string {
	switch {
	case c.IsSilent:
		return silentText
	case c.LossPercent > 0:
		return fmt.Sprintf("%s %g%%", c.Delay, c.LossPercent)
	}
	return c.Delay.String()
}

// Parse returns the Condition in text.
func Parse(text string) (condition Condition, err error) {
	fields := strings.Fields(text)
	if len(fields) == 1 && fields[0] == silentText {
		return Condition{IsSilent: true}, nil
	}
	isValid := len(fields) == 1 || len(fields) == 2
	if isValid {
		condition.Delay, err = time.ParseDuration(fields[0])
		isValid = err == nil && condition.Delay >= 0 && condition.Delay <= MaxDelay
	}
	if isValid && len(fields) == 2 {
		number, hasUnit := strings.CutSuffix(fields[1], "%")
		condition.LossPercent, err = strconv.ParseFloat(number, 64)
		isValid = hasUnit && err == nil && condition.LossPercent >= 0 && condition.LossPercent <= 100
	}
	if !isValid {
		return Condition{}, fmt.Errorf(`link condition is %.40q, expected "silent", or a delay of up to %s with an optional loss, such as "30ms 2%%"`, text, MaxDelay)
	}
	return condition, nil
}

// Read returns the zero Condition for a file that is missing, or empty because a shell is writing it.
func Read(path string) (Condition, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(content) == 0 {
		return Condition{}, nil
	} else if err != nil {
		return Condition{}, err
	}
	condition, err := Parse(string(content))
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return condition, err
}

// WaitForDelivery blocks for as long as one message takes on the link at path. It ignores LossPercent.
func WaitForDelivery(ctx context.Context, path string) error {
	for {
		condition, err := Read(path)
		if err != nil {
			return err
		}
		if !condition.IsSilent {
			delay.SleepFor(ctx, condition.Delay)
			return context.Cause(ctx)
		}
		if !delay.SleepFor(ctx, PollInterval) {
			return context.Cause(ctx)
		}
	}
}
