package protocol

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// An entry often arrives before its shipment has. Showing it then would only make the reads of its refs wait, so the
// host holds it back until the shipment is in. The hold ends sooner if a later entry comes, or if MayHold says so.

// Hold says that the host holds back the entry at position, which was admitted. Zero says that it holds none.
func (f *Follower) Hold(position reflog.Position) { f.held = position }

// MayHold reports whether the node's freshness can do without the next entry for now. No proof of that entry can be
// settled while it is held.
func (f *Follower) MayHold(now time.Duration) bool {
	return f.Freshness().Within(now, min(f.config.Settings.MaxStaleness/2, 2*maxAskInterval))
}

// received is the last entry that the node needs from no upstream.
func (f *Follower) received() reflog.Position { return max(f.position(), f.held) }
