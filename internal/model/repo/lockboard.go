package repo

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

const (
	// LockRenewal is how often a node tells the leader again of a read lock.
	LockRenewal = 500 * time.Millisecond
	// lockLease is how long the leader remembers a lock whose node has fallen silent.
	lockLease = 10 * time.Second
	// maxPostedLocks bounds a LockBoard.
	maxPostedLocks = 4096
)

// LockPoster is a node's way to the leader's LockBoard.
type LockPoster interface {
	PostLock(ctx context.Context, note LockNote) (LockNews, error)
}

// LockNote says that a client's process holds a read lock, or has released it.
type LockNote struct {
	// Program is a digest of the user, the host and the process.
	Program [sha256.Size]byte
	// Server and ID are random, and name the SQL server and the lock.
	Server, ID string
	Position   reflog.Position
	Held       bool
}

// OnlyAsks reports whether the note is of no lock.
func (n LockNote) OnlyAsks() bool { return !n.Held && n.Position == 0 }

// LockNews answers a LockNote.
type LockNews struct {
	// Elsewhere has the positions of the program's locks on other servers.
	Elsewhere []reflog.Position
	// Known says that the leader has answered nobody without knowing of this lock, since the last note of it.
	Known bool
}

// LockBoard has the read locks of the whole cluster. They keep nobody waiting. It is not safe for concurrent use.
type LockBoard struct{ locks []postedLock }

type postedLock struct {
	LockNote
	renewed time.Time
}

var errBoardFull = errors.New("the cluster has too many read locks")

// Post is LockPoster.PostLock at some time.
func (b *LockBoard) Post(note LockNote, now time.Time) (news LockNews, _ error) {
	news.Known = slices.ContainsFunc(b.locks, func(l postedLock) bool { return l.ID == note.ID })
	b.locks = slices.DeleteFunc(b.locks, func(l postedLock) bool { return l.ID == note.ID || now.Sub(l.renewed) > lockLease })
	if note.Held {
		if len(b.locks) == maxPostedLocks {
			return news, errBoardFull
		}
		b.locks = append(b.locks, postedLock{note, now})
	}
	for _, l := range b.locks {
		if l.Program == note.Program && l.Server != note.Server {
			news.Elsewhere = append(news.Elsewhere, l.Position)
		}
	}
	return news, nil
}
