package repo

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

const (
	// maxLeftReaders bounds each of two generations of programs whose sessions have ended.
	maxLeftReaders = 1 << 15
	maxOpenings    = 256
)

// RollCaller is a node's way to all the others.
type RollCaller interface {
	// CallRoll has the leader put a question to every node that may have answered a read during a lock.
	CallRoll(ctx context.Context, order RollOrder) (Roll, error)
}

// Attended is a node that remembers what its sessions have read, for roll calls.
type Attended interface {
	RollCaller
	Readers() *Readers
}

// RollCall asks for how long a program has read no other position than that of its read lock.
type RollCall struct {
	// ID is random, and new for each call.
	ID       string
	Server   string
	Program  Program
	Position reflog.Position
	// Opening, if not empty, is the ID of a call that had ended before the lock was granted. A read that came before a node's
	// answer to it, if that was counted, is none of a worker. Ages alone would be off by the time that messages take.
	Opening string
}

// RollOrder asks the leader for a RollCall.
type RollOrder struct {
	RollCall
	// Age is the lock's.
	Age time.Duration
}

// RollAnswer is one node's.
type RollAnswer struct {
	Call, Node string
	// ClearFor is the time since the program last may have read another position there.
	ClearFor time.Duration
}

// Roll is the outcome of a RollCall.
type Roll struct {
	// Worst is the answer with the least ClearFor, which counts until the leader replies.
	Worst RollAnswer
	// Absent names the followers that may have answered reads during the lock, and have not answered the call.
	Absent []string
	// LacksVoter says that a voter has not answered.
	LacksVoter bool
}

// AlwaysClear is a ClearFor that covers any lock.
const AlwaysClear = 100 * 365 * 24 * time.Hour

// Readers remembers when the programs on one node last took which positions. Its zero value knows all of the past.
type Readers struct {
	mu   sync.Mutex
	open map[*Reader]struct{}
	// left has the reads of ended sessions. It became current at leftSince, in the place of leftEarlier.
	left, leftEarlier map[readerName]reads
	leftSince         time.Time
	// horizon is the time before which reads are not known.
	horizon  time.Time
	openings []opening
}

// NewReaders is for a node that starts, and so knows nothing of its last run.
func NewReaders() *Readers { return &Readers{horizon: time.Now()} }

type readerName struct {
	program Program
	server  string
}

type opening struct {
	call string
	at   time.Time
}

// reads has the last position that was taken, and the time of the last that differed from it.
type reads struct {
	position    reflog.Position
	at, otherAt time.Time
}

func (r reads) lastBesides(position reflog.Position) time.Time {
	if r.position == position {
		return r.otherAt
	}
	return r.at
}

func (r reads) with(other reads) reads {
	if other.at.After(r.at) {
		r, other = other, r
	}
	r.otherAt = later(r.otherAt, other.lastBesides(r.position))
	return r
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// Reader is one session's part of Readers.
type Reader struct {
	all  *Readers
	name readerName

	mu        sync.Mutex
	reads     reads
	lastWrite reflog.Position
}

// Open adds a session, whose Reader must be closed.
func (rs *Readers) Open(program Program, server string) *Reader {
	r := &Reader{all: rs, name: readerName{program, server}}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.open == nil {
		rs.open, rs.left = map[*Reader]struct{}{}, map[readerName]reads{}
	}
	rs.open[r] = struct{}{}
	return r
}

// Took notes that a transaction has begun to read a position.
func (r *Reader) Took(position, lastWrite reflog.Position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reads, r.lastWrite = reads{position, time.Now(), r.reads.lastBesides(position)}, lastWrite
}

// Wrote forgets the session's reads. In MySQL, no worker of a lock that is held could have written.
func (r *Reader) Wrote() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reads = reads{}
}

// Close leaves the session's reads under the name of its program.
func (r *Reader) Close() {
	rs := r.all
	rs.mu.Lock()
	defer rs.mu.Unlock()
	delete(rs.open, r)
	if len(rs.left) == maxLeftReaders {
		rs.horizon = later(rs.horizon, rs.leftSince)
		rs.left, rs.leftEarlier, rs.leftSince = map[readerName]reads{}, rs.left, time.Now()
	}
	rs.left[r.name] = rs.left[r.name].with(r.reads)
}

// Counted notes that the leader has taken an answer, which was made at some time, before its call ended.
func (rs *Readers) Counted(call RollCall, made time.Time) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.openings = append(rs.openings[max(0, len(rs.openings)+1-maxOpenings):], opening{call.ID, made})
}

// Answer gives a RollAnswer's ClearFor. The lock's own server watches its sessions itself.
func (rs *Readers) Answer(call RollCall) time.Duration {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	counts := func(name readerName) bool { return name.program == call.Program && name.server != call.Server }
	last := rs.horizon
	for r := range rs.open {
		if !counts(r.name) {
			continue
		}
		r.mu.Lock()
		if r.lastWrite <= call.Position {
			last = later(last, r.reads.lastBesides(call.Position))
		}
		r.mu.Unlock()
	}
	for _, left := range []map[readerName]reads{rs.left, rs.leftEarlier} {
		for name, reads := range left {
			if counts(name) {
				last = later(last, reads.lastBesides(call.Position))
			}
		}
	}
	if last.IsZero() || slices.ContainsFunc(rs.openings, func(o opening) bool { return o.call == call.Opening && o.at.After(last) }) {
		return AlwaysClear
	}
	return time.Since(last)
}
