package follower

import "github.com/relaychain/relaychain/internal/model/repo"

// Sequencer implements repo.Node. A follower has none.
func (f *Follower) Sequencer() repo.Sequencer { return nil }
