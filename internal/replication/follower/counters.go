package follower

import "github.com/relaychain/relaychain/internal/model/repo"

// Counters implements repo.Node. A follower has none.
func (f *Follower) Counters() repo.Counters { return nil }
