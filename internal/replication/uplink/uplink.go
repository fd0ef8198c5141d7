package uplink

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// Options configure an Uplink.
type Options struct {
	// Node is the follower.
	Node        repo.Node
	Store       *store.Store
	Format      chunk.Format
	Credentials *peer.Credentials
	// Voters gives their peer addresses.
	Voters    func() []string
	Accepting func() bool
}

// Uplink implements repo.Uplink.
type Uplink struct {
	opts    Options
	pools   map[repo.Subject]*pool
	origins origins
	disk    diskWatch
	// life ends all lines.
	life context.Context
	stop context.CancelFunc
}

// diskWatch is a *disk.Watch.
type diskWatch interface {
	IsStuck() bool
	Hangs() bool
}

// New returns an Uplink that must be Run.
func New(opts Options) *Uplink {
	u := &Uplink{opts: opts, disk: opts.Store.Disk(), pools: map[repo.Subject]*pool{}}
	u.life, u.stop = context.WithCancel(context.Background())
	u.origins = origins{fence: u.fence, fencing: make(chan struct{}, 1)}
	for _, subject := range []repo.Subject{repo.Changes, repo.Locks} {
		u.pools[subject] = &pool{uplink: u, subject: subject, inUse: make(chan struct{}, maxLines)}
	}
	return u
}

// Run keeps a line open while the follower takes writes, and settles what is in doubt, so that no client need wait for
// either. When ctx ends it closes all lines.
func (u *Uplink) Run(ctx context.Context) {
	defer u.stop()
	for ; ctx.Err() == nil; parallel.Sleep(ctx, time.Second) {
		_ = u.Settle(ctx) // whoever depends on it tries again, and is told why
		if !u.Accepting() {
			u.pools[repo.Changes].closeIdle()
			u.pools[repo.Locks].closeIdle()
		} else if l, err := u.pools[repo.Changes].take(ctx); err == nil {
			l.putBack()
		}
	}
}

// Accepting implements repo.Uplink.
func (u *Uplink) Accepting() bool { return u.opts.Accepting() }

// Applied implements repo.Uplink.
func (u *Uplink) Applied(ctx context.Context, atLeast reflog.Position) (repo.View, error) {
	return u.opts.Node.Read(ctx, repo.Need{MinPosition: atLeast, MaxStaleness: repo.AnyAge})
}

// Await implements repo.Uplink.
func (u *Uplink) Await(ctx context.Context, position reflog.Position) error {
	return u.opts.Store.Await(ctx, position)
}

// Settle implements repo.Uplink.
func (u *Uplink) Settle(ctx context.Context) error { return u.origins.settle(ctx, u.Accepting()) }

// fence is Voter.FenceOrigin, and then waits until the follower shows all that came before.
func (u *Uplink) fence(ctx context.Context, upTo reflog.Ticket) error {
	return u.pools[repo.Changes].avoidingTrouble(ctx, func(shunned []string) error { return u.tryFence(ctx, upTo, shunned) })
}

func (u *Uplink) tryFence(ctx context.Context, upTo reflog.Ticket, shunned []string) error {
	l, err := u.pools[repo.Changes].take(ctx, shunned...)
	if err != nil {
		return err
	}
	r, err := l.exchange(ctx, func() error { return peer.SendValue(l.conn, kindFence, upTo) })
	l.putBack()
	if err != nil {
		return &repo.UnansweredError{Cause: err}
	} else if r.Refusal != nil {
		return r.Refusal
	}
	return u.await(ctx, r.Position, lineWait)
}

func (u *Uplink) await(ctx context.Context, position reflog.Position, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if u.opts.Store.Await(ctx, position) != nil {
		return fmt.Errorf("this node has yet to reach position %d", position)
	}
	return nil
}

// NewStage is the follower's, which fails unless it takes writes.
func (u *Uplink) NewStage() (repo.Stage, error) {
	if !u.Accepting() {
		return u.opts.Node.NewStage()
	}
	if u.disk.Hangs() {
		return nil, unavailable(errDiskHangs)
	}
	return stage{u.opts.Store.NewClientStage()}, nil
}

// stage implements repo.Stage. Its chunks travel only as the cargo of an errand.
type stage struct{ *store.Stage }

func (stage) SendAhead(context.Context, *reflog.Proposal) error { return errors.ErrUnsupported }

func (stage) Spread(context.Context, []chunk.Addr) error { return errors.ErrUnsupported }
