package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/relaychain/relaychain/internal/base/duration"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// parseMoment reads the value of a flag that names a position or a time.
func parseMoment(flag, text string) (m httpapi.Moment, _ error) {
	if position, err := strconv.ParseUint(text, 10, 64); err == nil {
		m.Position = reflog.Position(position)
	} else if ago, err := duration.Parse(text); err == nil {
		m.Time = time.Now().Add(-ago)
	} else {
		m.Time, _ = time.Parse(time.RFC3339, text)
	}
	if m.Position == 0 && m.Time.IsZero() {
		return m, fmt.Errorf("%s: %q is not a position above 0, a time with its zone such as 2027-01-05T14:30:00Z, "+
			"or a duration", flag, text)
	}
	return m, nil
}
