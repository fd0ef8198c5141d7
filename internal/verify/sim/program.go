package sim

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

const cluster, dataDir = "sim", "data"

var silent = slog.New(slog.DiscardHandler)

// program is one run of a voter or a follower, as the network sees it.
type program struct {
	w           *world
	credentials *peer.Credentials
	server      *peer.Server
	sockets     []*socket
	// life ends when it is killed. It has ended once tasks have, and then closers run, the last one first.
	life    context.Context
	end     context.CancelFunc
	tasks   sync.WaitGroup
	closers []func()
	// afterStep checks it, and onEntry is told of each entry that reaches it.
	afterStep func()
	onEntry   func(reflog.Position)

	// A goroutine cannot be stopped, so a paused program is one that hears nothing, says nothing, and sees no time
	// pass.
	paused   bool
	deferred []func()
	// starved says that its pauses are short, so that a handshake gets through.
	starved bool
}

func (w *world) newProgram(name string, role status.Role) *program {
	p := &program{w: w, afterStep: func() {}}
	p.life, p.end = context.WithCancel(ctx)
	p.credentials = w.credentialsOf(peer.Identity{Cluster: cluster, Name: name, Role: role})
	p.credentials.Connect = p.connect
	p.server = peer.NewServer(p.credentials, silent)
	w.network.listening[name] = p
	p.every(checkInterval, func() {
		for _, s := range p.sockets {
			s.expire()
		}
	})
	return p
}

// credentialsOf has keys only beside real voters, which believe no relayed report that its follower has not signed.
func (w *world) credentialsOf(id peer.Identity) *peer.Credentials {
	if w.authority == nil {
		return &peer.Credentials{Identity: id}
	}
	pair, err := w.authority.Issue(id)
	w.must(err, id.Name, "get a certificate")
	credentials, err := peer.NewCredentials(w.authority.Cert, pair.Cert, pair.Key)
	w.must(err, id.Name, "read its certificate")
	return credentials
}

func (p *program) hangs() bool { return p.paused && !p.starved }

func (p *program) dead() bool { return p.life.Err() != nil }

// kill ends the program at once for all others. They hear of it only if its machine is still there to tell them.
func (p *program) kill(machineLost bool) {
	delete(p.w.network.listening, p.credentials.Name)
	p.end()
	for _, s := range slices.Clone(p.sockets) {
		s.abort(!machineLost)
	}
	p.w.programs.Go(func() {
		p.tasks.Wait()
		for _, closer := range slices.Backward(p.closers) {
			closer()
		}
	})
}

// whenAwake calls do now, or once the program is no longer paused, or never if it is killed first.
func (p *program) whenAwake(do func()) {
	switch {
	case p.dead():
	case p.paused:
		p.deferred = append(p.deferred, do)
	default:
		do()
	}
}

// step gives the program an event, lets it do all that follows from that, and checks it.
func (p *program) step(event func()) {
	p.whenAwake(func() {
		event()
		synctest.Wait()
		if !p.dead() {
			p.afterStep()
		}
	})
}

func (p *program) after(delay time.Duration, do func()) { p.w.after(delay, func() { p.step(do) }) }

func (p *program) every(interval time.Duration, do func()) {
	var again func()
	again = func() {
		do()
		p.after(interval, again)
	}
	p.after(p.w.upTo(interval), again)
}

func (p *program) resume() {
	deferred := p.deferred
	p.paused, p.deferred = false, nil
	// A query may be the first thing to run after a pause.
	p.afterStep()
	for _, do := range deferred {
		p.whenAwake(do)
	}
}
