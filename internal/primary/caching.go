package primary

import "github.com/relaychain/relaychain/internal/model/repo"

// Caching implements repo.Node. A primary has all the data.
func (*Group) Caching() repo.Caching { return nil }
