package repo

import (
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// latenessPrefix begins the refs of reflog.ClusterDatabase whose names each hold a Lateness.
const latenessPrefix = reflog.PropertyPrefix + "clock-slow-"

const latenessFormat = latenessPrefix + "%020d-%d-%d-%d"

// Lateness says that some entries may have been made later than they are dated. It stands for the margins that they
// would have, had the clock that dated them been in doubt by then.
type Lateness struct {
	From, Through reflog.Position
	// After leaves out the entries that are dated up to it, in microseconds since 1970.
	After int64
	By    time.Duration
}

// RefName sorts by Through.
func (l Lateness) RefName() string {
	return fmt.Sprintf(latenessFormat, l.Through, l.From, l.After, l.By)
}

// Join covers all that either does.
func (l Lateness) Join(other Lateness) Lateness {
	return Lateness{min(l.From, other.From), max(l.Through, other.Through), min(l.After, other.After), max(l.By, other.By)}
}

// hides reports whether an entry that is dated up to a time may have been made after it.
func (l Lateness) hides(last reflog.Event, when time.Time) bool {
	return l.From <= last.Position && last.Position <= l.Through && last.Time.UnixMicro() > l.After && last.Time.Add(l.By).After(when)
}

// RecordedLateness is one that is in the log.
type RecordedLateness struct {
	Lateness
	State reflog.State
}

// Latenesses returns those of a view, the oldest first.
func Latenesses(view View) (all []RecordedLateness, _ error) {
	for live, err := range view.Refs(reflog.ClusterDatabase, latenessPrefix) {
		if err != nil {
			return nil, err
		}
		l := RecordedLateness{State: live.State}
		if _, err := fmt.Sscanf(live.Name, latenessFormat, &l.Through, &l.From, &l.After, &l.By); err != nil {
			return nil, fmt.Errorf("read %s: %w", live.Name, err)
		}
		all = append(all, l)
	}
	return all, nil
}
