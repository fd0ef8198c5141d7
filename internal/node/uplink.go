package node

import (
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/replication/uplink"
)

// uplinked is a follower as SQL sees it. The Dolt remote does not, and so takes no push there.
type uplinked struct {
	bounded
	uplink *uplink.Uplink
}

func (u uplinked) Uplink() repo.Uplink { return u.uplink }

func (u uplinked) NewStage() (repo.Stage, error) { return u.uplink.NewStage() }

// withUplink lets a follower heed accept_writes.
func (i *instance) withUplink(node bounded) repo.Node {
	if i.group != nil {
		return node
	}
	link := uplink.New(uplink.Options{
		Node: i.replicator, Store: i.store, Format: serial.Format{}, Credentials: i.credentials, Voters: i.voterAddresses,
		Accepting: func() bool { return i.config.Load().AcceptWrites },
	})
	i.tasks = append(i.tasks, link.Run)
	return uplinked{node, link}
}

func (i *instance) voterAddresses() (addresses []string) {
	route, _ := i.replicator.Route()
	for _, distributor := range route.Distributors {
		if distributor.Role == status.Primary {
			addresses = append(addresses, distributor.Address)
		}
	}
	return addresses
}

// hostUplinks lets a voter take the writes of followers.
func (i *instance) hostUplinks(cfg config.Node) {
	host := &uplink.Host{
		Voter: i.group, Head: i.store.Head, Format: serial.Format{}, Users: i.users, NewGuest: i.sql.NewGuest,
		MaxConnections: cfg.MaxConnections, MaxBytes: cfg.MaxTransactionBytes.Bytes,
	}
	host.Serve(i.peers)
}
