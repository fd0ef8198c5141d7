package primary

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/replication/peer"
)

// A voter whose link to another is cut or far too slow dials by way of a third, as Raft's messages go. That one passes the
// frames on, pings included, and so keeps nothing itself. The far end takes it for the caller.
var detourService = peer.Service{Name: "detour", Servers: peer.Voters, Callers: peer.Voters}

// kindDestination is the first frame. All others are of the service that it names.
const kindDestination peer.Kind = 1

type destination struct{ Voter, Service string }

// detourable has the services that may take a detour, and how long each may be silent.
var detourable = map[string]struct {
	peer.Service
	patience time.Duration
}{
	askService.Name:    {askService, linkPatience},
	supplyService.Name: {supplyService, maxSupplyTime},
}

// dialByWayOf is dial, by a detour unless way is the voter itself.
func (ls *links) dialByWayOf(ctx context.Context, way, name string, service peer.Service) (*peer.Conn, error) {
	if way == name {
		return ls.dial(ctx, name, service)
	}
	conn, err := ls.dial(ctx, way, detourService)
	if err != nil {
		return nil, err
	}
	if err := peer.SendValue(conn, kindDestination, destination{Voter: name, Service: service.Name}); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (ls *links) serveDetour(ctx context.Context, near *peer.Conn) error {
	near.Patience = linkPatience
	to, err := peer.ReceiveValue[destination](near, kindDestination)
	if err != nil {
		return err
	}
	service, known := detourable[to.Service]
	if !known {
		return fmt.Errorf("the service %.80q takes no detour", to.Service)
	}
	far, err := ls.dial(ctx, to.Voter, service.Service)
	if err != nil {
		return err
	}
	near.Patience, far.Patience = service.patience, service.patience
	ended := make(chan error, 2)
	go func() { ended <- passFrames(near, far) }()
	go func() { ended <- passFrames(far, near) }()
	err = <-ended
	far.Close()
	near.Close()
	return cmp.Or(err, <-ended)
}

func passFrames(to, from *peer.Conn) error {
	for {
		kind, body, err := from.Receive()
		if err == nil {
			err = to.Send(kind, body)
		}
		if err != nil {
			return err
		}
	}
}
