package repo

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

const (
	// LockRenewal is how often a node tells the leader again of a read lock.
	LockRenewal = 500 * time.Millisecond
	// LockLease is how long the leader remembers a lock whose node has fallen silent.
	LockLease = 10 * time.Second
	// maxPostedLocks bounds the locks of a LockBoard, and its askers.
	maxPostedLocks = 4096
)

// LockPoster is a node's way to the leader's LockBoard.
type LockPoster interface {
	PostLock(ctx context.Context, note LockNote) (LockNews, error)
}

// LockNote says that a client's process holds a read lock, or has released it.
type LockNote struct {
	Program Program
	// Server and ID are random, and name the SQL server and the lock.
	Server, ID string
	Position   reflog.Position
	Held       bool
	// Follows says that the lock was granted before this note.
	Follows bool
}

// OnlyAsks reports whether the note is of no lock.
func (n LockNote) OnlyAsks() bool { return !n.Held && !n.Follows }

// LockNews answers a LockNote.
type LockNews struct {
	// Elsewhere has the positions of the program's locks on other servers.
	Elsewhere []reflog.Position
	// Missed says that this leader may have answered a snapshot of the program without knowing of the lock.
	Missed bool
	// Term is the leader's, and PriorTerm that of the last one before it which may have answered anybody.
	Term, PriorTerm uint64
}

// LockBoard has the read locks of the whole cluster, as one leader knows them. They keep nobody waiting. It is not safe
// for concurrent use.
type LockBoard struct {
	locks []postedLock
	// askers has the server from which each program has asked, or "" for several. Once it is full, any may have.
	askers map[Program]string
}

type postedLock struct {
	LockNote
	renewed time.Time
	missed  bool
}

var errBoardFull = errors.New("the cluster has too many read locks")

// Post is LockPoster.PostLock at some time.
func (b *LockBoard) Post(note LockNote, now time.Time) (news LockNews, _ error) {
	if at := slices.IndexFunc(b.locks, func(l postedLock) bool { return l.ID == note.ID }); at >= 0 {
		news.Missed = b.locks[at].missed
	} else if note.Follows {
		news.Missed = b.mayHaveAskedElsewhere(note)
	}
	b.locks = slices.DeleteFunc(b.locks, func(l postedLock) bool { return l.ID == note.ID || now.Sub(l.renewed) > LockLease })
	switch {
	case note.OnlyAsks():
		b.noteAsker(note)
	case note.Held && len(b.locks) == maxPostedLocks:
		return news, errBoardFull
	case note.Held:
		b.locks = append(b.locks, postedLock{note, now, news.Missed})
	}
	for _, l := range b.locks {
		if l.Program == note.Program && l.Server != note.Server {
			news.Elsewhere = append(news.Elsewhere, l.Position)
		}
	}
	return news, nil
}

func (b *LockBoard) mayHaveAskedElsewhere(note LockNote) bool {
	if server, asked := b.askers[note.Program]; asked {
		return server != note.Server
	}
	return len(b.askers) == maxPostedLocks
}

func (b *LockBoard) noteAsker(note LockNote) {
	if b.askers == nil {
		b.askers = map[Program]string{}
	}
	if server, asked := b.askers[note.Program]; asked && server != note.Server {
		b.askers[note.Program] = ""
	} else if len(b.askers) < maxPostedLocks {
		b.askers[note.Program] = note.Server
	}
}
