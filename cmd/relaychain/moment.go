package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/relaychain/relaychain/internal/base/duration"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// parseMoment reads the value of a flag that names a position, a time or how long ago. It returns one of the two.
func parseMoment(flag, text string) (reflog.Position, time.Time, error) {
	if position, err := strconv.ParseUint(text, 10, 64); err == nil && position > 0 {
		return reflog.Position(position), time.Time{}, nil
	} else if err != nil {
		if ago, err := duration.Parse(text); err == nil {
			return 0, time.Now().Add(-ago), nil
		} else if when, err := time.Parse(time.RFC3339, text); err == nil && !when.IsZero() {
			return 0, when, nil
		}
	}
	return 0, time.Time{}, fmt.Errorf("%s: %q is not a position above 0, a time with its zone such as "+
		"2027-01-05T14:30:00Z, or a duration", flag, text)
}
