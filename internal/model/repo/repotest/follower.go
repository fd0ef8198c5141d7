package repotest

import (
	"context"
	"errors"
	"sync"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Follower takes writes for a voter in the same process, and is never behind it.
type Follower struct {
	repo.Node
	// Users and NewGuest are the voter's.
	Users    access.Authenticator
	NewGuest func() access.Guest
	// Lags has the voter take it to be far behind all the same.
	Lags bool
}

var _ repo.Uplinked = Follower{}

var errFollows = &repo.ReadOnlyError{Primary: "the voter"}

// Submit implements repo.Node.
func (Follower) Submit(context.Context, *reflog.Proposal, repo.Stage) (reflog.Position, error) {
	return 0, errFollows
}

// Coordinates implements repo.Node.
func (Follower) Coordinates() error { return errFollows }

// Counters implements repo.Node.
func (Follower) Counters() repo.Counters { return nil }

// Sequencer implements repo.Node.
func (Follower) Sequencer() repo.Sequencer { return nil }

// Uplink implements repo.Uplinked.
func (f Follower) Uplink() repo.Uplink { return uplink{f.Node.Sequencer(), f} }

type uplink struct {
	repo.Progress
	follower Follower
}

func (uplink) Accepting() bool { return true }

func (u uplink) Settle(ctx context.Context) error { return u.follower.Node.Sequencer().Fence(ctx) }

func (u uplink) NewVisit(user, password string) repo.Visit {
	f := u.follower
	return &visit{Follower: f, guest: f.NewGuest(), user: user, password: password, kept: map[repo.Subject]chan struct{}{}}
}

type visit struct {
	Follower
	user, password string

	mu    sync.Mutex
	guest access.Guest
	kept  map[repo.Subject]chan struct{}
}

func (v *visit) Ask(ctx context.Context, e repo.Errand) (repo.Reply, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	sent := access.Errand{Subject: e.Subject, Body: e.Body, Rights: access.Holding(v.user, access.Admin)}
	sent.Lags = v.Lags
	if v.Users != nil {
		rights, err := v.Users.Login(v.user, v.password)
		if err != nil {
			return repo.Reply{}, errors.Join(access.ErrDenied, err)
		}
		sent.Rights = rights()
	}
	if e.Cargo != nil {
		sent.Stage = e.Cargo.Stage
	}
	body, err := v.guest.Answer(ctx, sent)
	v.noteKept(e.Subject)
	if errors.Is(err, repo.ErrUnknownOutcome) {
		return repo.Reply{}, &repo.UnansweredError{Cause: err}
	}
	view, unread := v.Node.Sequencer().Applied(ctx, 0)
	if unread != nil {
		return repo.Reply{}, unread
	}
	defer view.Release()
	return repo.Reply{Body: body, Position: view.Head().Position, Lost: v.kept[e.Subject]}, err
}

func (v *visit) noteKept(subject repo.Subject) {
	if lost, keeps := v.kept[subject], v.guest.Keeps(subject); keeps && lost == nil {
		v.kept[subject] = make(chan struct{})
	} else if !keeps && lost != nil {
		close(lost)
		delete(v.kept, subject)
	}
}

func (v *visit) End(subject repo.Subject) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if subject != repo.Shipped {
		v.guest.End(subject)
		v.noteKept(subject)
	}
}
