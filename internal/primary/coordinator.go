package primary

import (
	"errors"
	"fmt"
)

// Coordinates implements repo.Node. The coordinator is the voter whose name comes first, rather than the leader, so that
// a client can be configured with its address, and no election takes a lock from its holder.
func (g *Group) Coordinates() error {
	for _, voter := range g.Voters() {
		if voter.Learner {
			continue
		}
		if voter.Name != g.opts.Self.Name {
			return fmt.Errorf("connect to %s, the first primary by name", voter.Name)
		}
		return nil
	}
	return errors.New("this node does not know the primaries yet")
}
