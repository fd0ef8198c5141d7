package follower

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

// Serve makes a node a distributor: it offers the log and the chunks of st to followers on server. It also shuts
// forgotten nodes out of all the server's services.
func Serve(server *peer.Server, st *store.Store, exchange *transfer.Exchange, source Source) {
	shutOutForgotten(server, source)
	exchange.Serve(server)
	var admitJoin func(context.Context, protocol.Join) (signedAdmission, error)
	if f, follows := source.(*Follower); follows {
		admitJoin = f.passJoin
	} else {
		voter := newNotary(source, st, server.Credentials())
		source, admitJoin = voter, voter.admit
	}
	key, secret, _ := ed25519.GenerateKey(nil) // the system's source of randomness does not fail
	couriers, began := protocol.NewCouriers([ed25519.PublicKeySize]byte(key)), time.Now()
	server.Handle(followService, func(ctx context.Context, conn *peer.Conn) error {
		conn.Patience = followerPatience
		conn.LimitUnsent(sendWindow) // so that offers and proofs do not wait behind megabytes of a backlog
		s := &sender{
			conn: conn, began: began, store: st, source: source, secret: secret,
			downstream: protocol.NewDownstream(conn.Peer.Name, conn.Peer.Role, couriers),
			budget:     rate.NewLimiter(protocol.SmallRate, protocol.SmallBurst),
			moved:      make(chan struct{}, 1),
		}
		s.downstream.GaugeBy(conn.Rate)
		defer s.downstream.Close()
		return s.run(ctx)
	})
	joinMethod.Handle(server, func(ctx context.Context, caller peer.Identity, call joinCall) (signedAdmission, error) {
		join := call.Request
		if err := join.ComesFrom(caller.Name, caller.Role, join.Name); err != nil {
			return signedAdmission{}, err
		}
		if join.Role == status.Primary || join.Name == caller.Name && join.Role != caller.Role {
			return signedAdmission{}, fmt.Errorf("%s may not join %q as a %s", caller.Name, join.Name, join.Role)
		}
		return admitJoin(withHops(ctx, call.Hops), join)
	})
	serveQuestions(server, source)
}

// Share is Serve for a replica, which serves only other replicas, and only what they can verify.
func Share(server *peer.Server, exchange *transfer.Exchange, source Source) {
	shutOutForgotten(server, source)
	exchange.ServeSiblings(server)
	if f, follows := source.(*Follower); follows {
		server.Handle(courierService, f.carry)
	}
}

func shutOutForgotten(server *peer.Server, source Source) {
	server.Admit = func(caller peer.Identity) error {
		route, _ := source.Route()
		if f, follows := source.(*Follower); follows && f.logRefuses(caller) {
			return fmt.Errorf("%s: %w", caller.Name, protocol.ErrForgotten)
		}
		return admit(route, caller)
	}
}

// logForgets reports whether the node's own refs shut a name out. A route says so sooner, but a node that has just
// started has none yet.
func (f *Follower) logForgets(name string) bool { return f.forgottenInLog().Has(name) }

// logRefuses is logForgets for a caller. No pattern is meant for a primary.
func (f *Follower) logRefuses(caller peer.Identity) bool {
	if caller.Role == status.Primary {
		return f.forgottenInLog().Lists(caller.Name)
	}
	return f.logForgets(caller.Name)
}

func (f *Follower) forgottenInLog() decision.Forgotten {
	view := f.store.View()
	defer view.Release()
	decided, _ := f.decisions.At(view) // damaged refs end the node
	return decided.Forgotten
}

func admit(route protocol.Route, caller peer.Identity) error {
	if route.Rules.Forgets(caller.Name) {
		return fmt.Errorf("%s: %w", caller.Name, protocol.ErrForgotten)
	}
	return nil
}
