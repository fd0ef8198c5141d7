package protocol

import (
	"fmt"

	"github.com/relaychain/relaychain/internal/model/status"
)

// Provenance shows the leader whose word a Report or a Join is.
type Provenance struct {
	// Signature is that of the named follower, over the message's Claim.
	Signature []byte `cbor:",omitempty"`
	// Relayed says that some node had the message from another than the named follower. A relay cannot hide that, since
	// its own upstream sets it again.
	Relayed bool `cbor:",omitempty"`
}

// ComesFrom notes that a caller has handed in the message under a name. Only a relay has nodes below it.
func (p *Provenance) ComesFrom(caller string, role status.Role, name string) error {
	if name == caller {
		return nil
	}
	if role != status.Relay {
		return fmt.Errorf("%s is a %s, and may not speak for %q", caller, role, name)
	}
	p.Relayed = true
	return nil
}

// Claim is the text that a follower signs: all of the report that holds, names, routes and waits depend on.
func (r *Report) Claim() []byte {
	n := &r.Status
	claim := fmt.Appendf(nil, "report %q %d %d %d %d %d %d %x %d %d %d %t %q %q %d %d %d %d %t %d %d %d %d",
		r.Name, r.Start, r.Counter, r.Durable, r.Stored, r.Shown.Epoch.Number, r.Shown.Position, r.MAC, r.Copied,
		r.Prefetched, r.Rivals, r.Leaving,
		n.Peer, string(n.State), n.Epoch, n.Position, n.Durable, n.Whole, n.Partial, n.Staleness, n.StalenessLimit,
		r.UnixMicro, r.NotBefore)
	if n.FillsHistory {
		claim = append(claim, " fills history"...)
	}
	return claim
}

// Claim is the text that a follower signs, as for a Report.
func (j *Join) Claim() []byte {
	return fmt.Appendf(nil, "join %q %d %q %d %d %t", j.Name, j.Instance, j.Place, j.Began, j.StalenessLimit, j.Refused)
}
