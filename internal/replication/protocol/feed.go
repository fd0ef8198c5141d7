package protocol

import (
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

const (
	// HeartbeatInterval is the longest that an upstream goes without an Offer.
	HeartbeatInterval = 500 * time.Millisecond
	// OfferSpacing is how long an upstream waits before it tells an unsubscribed follower of new entries.
	OfferSpacing = 50 * time.Millisecond
)

// Feed is the upstream end of one link. Its whole state is a cursor, so a slow follower costs no memory,
// and an entry is only ever sent to a node that asked for what follows its own position: a cycle has nothing to carry.
type Feed struct {
	// Name and Role are the follower's, from its certificate.
	Name string
	Role status.Role

	subscribed bool
	sent       reflog.Position
	offers     uint64
	echo       time.Duration
	// feeders is the last list that the follower was sent.
	feeders []Feeder
}

// Receive takes the follower's subscription from m. It refuses a replica that reports for another node,
// and reports beyond the limits.
func (f *Feed) Receive(m Up) error {
	if n := len(m.Reports); n > MaxReports || n > 1 && f.Role != status.Relay {
		return fmt.Errorf("%s sent %d reports at once, which is over the limit for a %s", f.Name, n, f.Role)
	}
	for _, report := range m.Reports {
		if report.size() > maxReportSize {
			return fmt.Errorf("%s sent a report over the limit of %d bytes", f.Name, maxReportSize)
		}
		if err := MaySpeakFor(f.Name, f.Role, report.Name); err != nil {
			return err
		}
	}
	if m.Subscribe != nil {
		f.subscribed, f.sent = true, *m.Subscribe
	}
	f.echo = max(f.echo, m.Probe)
	if m.Unsubscribe {
		f.subscribed = false
	}
	return nil
}

// MaySpeakFor checks that a caller may report or join under a name. Only a relay has nodes below it.
func MaySpeakFor(caller string, role status.Role, name string) error {
	if role != status.Relay && name != caller {
		return fmt.Errorf("%s is a %s, and may not speak for %q", caller, role, name)
	}
	return nil
}

// Cursor returns the position after which the follower wants entries, if it wants any.
func (f *Feed) Cursor() (after reflog.Position, subscribed bool) { return f.sent, f.subscribed }

// Sent moves the cursor past the entries in (after, last], unless the follower has moved it meanwhile.
func (f *Feed) Sent(after, last reflog.Position) {
	if f.sent == after {
		f.sent = last
	}
}

// Offer makes the next heartbeat, but for its At.
func (f *Feed) Offer(log Log, route Route) Offer {
	f.offers++
	if slices.Equal(route.Feeders, f.feeders) {
		route.Feeders = nil
	} else {
		f.feeders = route.Feeders
	}
	return Offer{Sequence: f.offers, Echo: f.echo, Oldest: log.Oldest(), Head: log.Head().Mark, Subscribed: f.subscribed, Route: route}
}
