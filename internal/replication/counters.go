package replication

import "github.com/relaychain/relaychain/internal/repo"

// Counters implements repo.Node. A follower has none.
func (f *Follower) Counters() repo.Counters { return nil }
