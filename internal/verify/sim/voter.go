package sim

import (
	"context"
	"errors"
	"reflect"
	"sync"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/roster"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// voter is one way in to the primary, with shipments of its own. It is the follower.Source of its links.
type voter struct {
	*primary
	name string
	// program is nil while the voter is down.
	program  *program
	exchange *transfer.Exchange

	mu       sync.Mutex
	route    protocol.Route
	rerouted parallel.Signal
}

func (v *voter) start() {
	if v.program != nil || v.w.votersLost {
		return
	}
	v.program = v.w.newProgram(v.name, status.Primary)
	v.program.credentials.GroupSecret = []byte(groupSecret)
	v.exchange = transfer.New(transfer.Options{
		Credentials: v.program.credentials, Store: v.store, Format: chunktest.Format{},
	})
	v.program.closers = append(v.program.closers, v.exchange.Close)
	follower.Serve(v.program.server, v.store, v.exchange, v)
}

func (v *voter) stop() {
	if v.program != nil {
		v.program.kill(false)
		v.program = nil
	}
}

func (v *voter) publishRoute() {
	route := protocol.Route{Rules: v.roster.Rules, Announced: v.announced, Distributors: v.distributors}
	if v.tracker != nil {
		route.Path, route.NameConflicts = []string{v.name}, v.tracker.NameConflicts(v.clock())
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if !reflect.DeepEqual(route, v.route) {
		v.route = route
		v.rerouted.Raise()
	}
}

func (v *voter) Route() (protocol.Route, <-chan struct{}) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.route, v.rerouted.Next()
}

func (v *voter) Answer(ctx context.Context, asked protocol.Ask) (protocol.Proof, error) {
	return ask(ctx, v.w, func(answer func(protocol.Proof, error)) {
		if v.tracker == nil {
			answer(protocol.Proof{}, errUnreachable)
		} else {
			answer(protocol.Proof{Ask: asked, Head: v.store.Head().Mark}, nil)
		}
	})
}

func (v *voter) Report(reports []protocol.Report) {
	v.w.post(func() {
		for _, report := range reports {
			if why := roster.Contradiction(v.store, report.Name, report.Shown); why != "" {
				v.w.fail("a sound primary was contradicted: %s", why)
			}
			if v.tracker != nil {
				v.tracker.Observe(&v.roster, report, v.clock())
				v.holds.heard(report)
			}
		}
	})
}

func (v *voter) Join(ctx context.Context, join protocol.Join) (uint64, error) {
	return ask(ctx, v.w, func(answer func(uint64, error)) { answer(v.join(join)) })
}

func (v *voter) join(join protocol.Join) (start uint64, err error) {
	if v.tracker == nil {
		return 0, errUnreachable
	}
	if err := v.tracker.Admit(&v.roster, join, v.clock()); err != nil {
		if errors.Is(err, protocol.ErrTaken) {
			v.w.see("join refused")
		}
		return 0, err
	}
	start, err = v.roster.Join(join, 0)
	v.joined(protocol.Process{Name: join.Name, Start: start})
	return start, err
}

func (v *voter) AwaitLanding(context.Context) (repo.Landing, error) { return repo.Landing{}, nil }

func (v *voter) CallRoll(context.Context, repo.RollOrder) (repo.Roll, error) {
	return repo.Roll{}, errors.ErrUnsupported
}

func (v *voter) AnswerRoll(context.Context, repo.RollAnswer) (bool, error) {
	return false, errors.ErrUnsupported
}

func (v *voter) PostLock(context.Context, repo.LockNote) (repo.LockNews, error) {
	return repo.LockNews{}, errors.ErrUnsupported
}

func (v *voter) Cluster(context.Context) (status.Cluster, error) {
	return status.Cluster{}, errors.ErrUnsupported
}
