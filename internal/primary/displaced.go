package primary

import (
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/status"
)

// CheckRaftLog is store.Store.CheckFiles for the Raft log. Each append also checks the file that it has written.
func (g *Group) CheckRaftLog() error {
	err := g.raftLog.log.CheckFiles()
	if err != nil {
		err = fmt.Errorf("%w. Nothing more is saved. Put it back; or, on an only primary, promote the node", err)
	}
	g.seat.troubles.set(troubleFiles, status.Disk, err)
	return err
}

// displaced is the failure of the latest check of the store's files or the Raft log's. The voter then saves nothing.
func (v *seat) displaced() error {
	if problem, found := v.troubles.of(troubleFiles); found {
		return errors.New(problem.Detail)
	}
	return v.store.Displaced()
}

// FollowsAnother reports whether this voter hears a leader other than itself.
func (g *Group) FollowsAnother() bool {
	leader := g.seat.standing().Leader
	return leader != "" && leader != g.name
}
