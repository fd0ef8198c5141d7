package protocol

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
)

// TransientSilence is how long a transient member may be silent before it leaves the roster. It outlasts a change of
// upstream.
const TransientSilence = 10 * time.Second

// lapse keeps a transient replica that may have left the roster from getting a proof before it is back there. It could
// otherwise answer reads while no leader knows of it, and `wait` would pass it over.
type lapse struct {
	// contactAt is when the node last had an answer to an ask, or was still joining.
	contactAt time.Duration
	// rejoining says that the node gave up its start number for this reason, or was superseded. Its earlier proof still holds.
	rejoining bool
}

// checkLapse makes the node join again after a long silence. The leader keeps a silent member for TransientSilence, and
// for Silence beyond its staleness limit, so this comes sooner.
func (f *Follower) checkLapse() {
	if f.start == 0 {
		f.lapse.contactAt = f.now
		return
	}
	u, patience := f.wayUp(), max(f.config.Settings.MaxStaleness, TransientSilence-Silence)
	f.lapse.rejoining = status.Transient(f.config.Self.Name) && u != nil && f.now-f.lapse.contactAt > patience+u.measured
	if f.lapse.rejoining {
		f.start, f.lapse.contactAt = 0, f.now
	}
}
