package repotest

import "github.com/relaychain/relaychain/internal/model/repo"

// Coordinates implements repo.Node.
func (n *Node) Coordinates() error {
	if primary := n.faults.Load().ReadOnly; primary != "" {
		return &repo.ReadOnlyError{Primary: primary}
	}
	return nil
}
