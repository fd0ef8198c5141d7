package primary

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

// waiverPatience is how long a join waits for its waiver. It covers a round of saves and reports, and is less than the
// follower waits.
const waiverPatience = 4 * time.Second

// dueWaivers is roster.Tracker.Waivers for the leader that has st.
func (t *term) dueWaivers(decided decision.Record, st *store.Store) map[string]*decision.Waiver {
	onVoters := st.Durable().Position // what a voter has applied need not be in its Raft log yet
	for _, name := range t.others() {
		onVoters = min(onVoters, t.voters[name].Durable)
	}
	return t.tracker.Waivers(t.roster, decided.Waivers, st.Head().Position, onVoters)
}

// awaitWaiver lets a replica that joins a sound cluster heed serve_without_proof from its first answer on. Otherwise it
// joins all the same, and gets its waiver later.
func awaitWaiver(ctx context.Context, st *store.Store, p protocol.Process) {
	ctx, cancel := context.WithTimeout(ctx, waiverPatience)
	defer cancel()
	var records decision.Records
	for {
		changed, view := st.Changed(), st.View()
		decided, err := records.At(view)
		view.Release()
		if err != nil || decided.Waives(p.Name, p.Start) || parallel.Await(ctx, changed) != nil {
			return
		}
	}
}
