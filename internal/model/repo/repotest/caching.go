package repotest

import "github.com/relaychain/relaychain/internal/model/repo"

// Caching implements repo.Node. A primary has all the data.
func (*Node) Caching() repo.Caching { return nil }
