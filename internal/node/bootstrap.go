package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// founder is a primary's part in `relaychain bootstrap`.
type founder struct {
	*instance
	// joinedCaller names a replica that has called with a certificate which only a running group gives out.
	joinedCaller atomic.Pointer[string]
}

func (i *instance) handleBootstrap() {
	f := &founder{instance: i}
	i.http.HandleBootstrap(httpapi.Operation(f.answer))
	if i.group == nil {
		return
	}
	admit := i.peers.Admit
	i.peers.Admit = func(caller peer.Identity) error {
		if status.Transient(caller.Name) {
			f.joinedCaller.Store(&caller.Name)
		}
		return admit(caller)
	}
}

func (f *founder) answer(_ context.Context, request httpapi.BootstrapRequest) (httpapi.Beginning, error) {
	if err := f.needGroup(); err != nil {
		return httpapi.Beginning{}, err
	}
	cfg, origin := f.Config(), f.group.Origin()
	if request.Name != cfg.Name {
		return httpapi.Beginning{}, fmt.Errorf("the node at that address is %s", cfg.Name)
	}
	if past := f.past(origin); past != "" {
		return httpapi.Beginning{Past: past}, nil
	}
	listed := slices.Sorted(maps.Keys(cfg.Voters))
	isNamed := func(voter primary.Voter, name string) bool { return voter.Name == name }
	switch _, err := primary.FirstMembers(request.Voters); {
	case err != nil:
		return httpapi.Beginning{}, err
	case !slices.EqualFunc(request.Voters, listed, isNamed) || !slices.Contains(listed, cfg.Name):
		return httpapi.Beginning{}, fmt.Errorf("its `voters` are %v, but must be just the first primaries, itself among them", listed)
	case origin.Founders != nil && !slices.Equal(origin.Founders, request.Voters):
		return httpapi.Beginning{}, fmt.Errorf("it was made a founder with other voters or addresses, and has no data: "+
			"stop it, and empty %s", cfg.Data)
	case origin.Founders == nil && request.Act:
		f.stop(&bootstrapOrder{voters: request.Voters, group: f.group})
	}
	return httpapi.Beginning{Founded: origin.Founders != nil}, nil
}

// past is Beginning.Past.
func (f *founder) past(origin primary.Origin) string {
	recalls, unreadable := f.group.RecallsRunning()
	switch position, kept, joined := f.store.Head().Position, setAsideIn(f.Config().Data), f.joinedCaller.Load(); {
	case position > 0:
		return fmt.Sprintf("it has data, up to position %d", position)
	case origin.HasRun:
		return "it is in a group already"
	case kept != "":
		return "it has damaged data in " + kept
	case recalls:
		return "it recalls a group whose data it has lost"
	case unreadable != nil:
		return "it has a record of an earlier group: " + unreadable.Error()
	case joined != nil:
		return "it has been called by " + *joined + ", which joined an earlier group"
	}
	return ""
}

// bootstrapOrder ends an empty voter's instance, since founding needs the data directory to itself.
type bootstrapOrder struct {
	voters []primary.Voter
	group  *primary.Group
}

func (*bootstrapOrder) Error() string { return "the node is being bootstrapped" }

func (o *bootstrapOrder) carryOut(ctx context.Context, n *Node) error {
	if o.group.Origin().HasRun { // a leader has reached it while it stopped
		return errReopen
	}
	st, err := store.Open(n.storeOptions())
	if err == nil {
		err = errors.Join(primary.Bootstrap(context.WithoutCancel(ctx), st, disk.System, n.Config().Data, o.voters), st.Close())
	}
	if err != nil {
		return fmt.Errorf("bootstrap: %w", err)
	}
	n.logger.Info("bootstrapped: this node is a founder of the cluster's first group")
	return errReopen
}
