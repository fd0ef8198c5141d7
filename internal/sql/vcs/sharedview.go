package vcs

import (
	"context"
	"sync"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// SharedView is one position that several transactions read. It is safe for concurrent use.
type SharedView struct {
	position reflog.Position

	mu sync.Mutex
	// view is replaced once a transaction reads through. The new one releases the old.
	view  repo.View
	users int
}

// Position is where the view stands.
func (v *SharedView) Position() reflog.Position { return v.position }

// Retain adds a user, who must call Release. The caller must be one already.
func (v *SharedView) Retain() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.users++
}

// Release ends one use.
func (v *SharedView) Release() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.users--; v.users == 0 {
		v.view.Release()
	}
}

// borrowed is the view as one transaction has it. It takes over a use, which its Release ends.
func (v *SharedView) borrowed() repo.View {
	v.mu.Lock()
	defer v.mu.Unlock()
	if remote, ok := v.view.(repo.RemoteView); ok {
		return borrowedRemote{remote, v}
	}
	return borrowedView{v.view, v}
}

func (v *SharedView) readThrough(caching repo.Caching) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if _, already := v.view.(repo.RemoteView); !already {
		v.view = caching.ReadThrough(v.view)
	}
}

type borrowedView struct {
	repo.View
	shared *SharedView
}

func (b borrowedView) Release() { b.shared.Release() }

type borrowedRemote struct {
	repo.RemoteView
	shared *SharedView
}

func (b borrowedRemote) Release() { b.shared.Release() }

// Share lets other transactions read this one's position, even after it has ended. The caller must release the result.
func (t *Tx) Share(ctx context.Context) (*SharedView, error) {
	if _, err := t.View(ctx); err != nil {
		return nil, err
	}
	own := t.view
	watched, isWatched := own.(*watchedView)
	if isWatched {
		own = watched.RemoteView
	}
	var shared *SharedView
	switch own := own.(type) {
	case borrowedView:
		shared = own.shared
	case borrowedRemote:
		shared = own.shared
	default:
		shared = &SharedView{position: own.Head().Position, view: own, users: 1}
		if isWatched { // which the open tables go on reading
			watched.RemoteView = shared.borrowed().(repo.RemoteView)
		} else {
			t.replaceView(shared.borrowed())
		}
	}
	shared.Retain()
	return shared, nil
}

// Join moves a transaction to a shared position. It must have a view, by which the node has proved itself current and
// the user's rights were taken, and no edits.
func (t *Tx) Join(shared *SharedView) {
	t.forget()
	shared.Retain()
	t.view = t.watch(shared.borrowed())
}

// Leave undoes Join: the next read takes a new position.
func (t *Tx) Leave() { t.forget() }
