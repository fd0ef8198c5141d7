// Package uplink lets a follower's sessions write. It takes their errands to a voter, and admits them there.
//
// An errand has a line to itself: one connection, which goes back to a pool unless the voter keeps turns or locks for
// the session. Those end with the line. Each errand carries the user's password, so a follower's key opens nothing.
package uplink

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

var service = peer.Service{Name: "uplink", Servers: peer.Voters, Callers: []status.Role{status.Relay, status.Replica}}

const (
	kindGreeting peer.Kind = iota + 1 // down, and first: whether the voter keeps the named locks
	kindPing                          // both ways: the sender's position
	kindRequest                       // up: a request. Its cargo follows, and then kindGo
	kindCargo                         // up: a bundle
	kindGo                            // up
	kindCancel                        // up: answer at once
	kindEnd                           // up: a repo.Subject
	kindFence                         // up: a reflog.Ticket, as Voter.FenceOrigin takes it
	kindReply                         // down: the reply to a request or a fence
)

const (
	pingInterval = 400 * time.Millisecond
	// patience ends a silent line. It is about how long a follower that is paused, or lags, can keep a branch's turn.
	patience = 2 * time.Second
	// maxFrame has room for a bundle whose chunks do not shrink.
	maxFrame = bundle.MaxSize + 1<<20
)

type request struct {
	Subject        repo.Subject
	User, Password string
	// Mark is a place in the follower's log, which the voter must have reached.
	Mark   reflog.Mark
	Origin reflog.Ticket
	Body   []byte
}

type reply struct {
	Body     []byte
	Refusal  *refusal
	Position reflog.Position
	Keeps    bool
}

// decode reads a frame whose texts, such as a password, need not be UTF-8.
func decode[T any](body []byte) (v T, err error) {
	err = decoding.Unmarshal(body, &v)
	return v, err
}

var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode() // these options are valid

// ping runs until ctx ends or the connection breaks.
func ping(ctx context.Context, conn *peer.Conn, head func() reflog.Head) {
	for parallel.Sleep(ctx, pingInterval) {
		if peer.SendValue(conn, kindPing, head().Position) != nil {
			return
		}
	}
}

// refusal is a voter's error. It matches the same sentinels and conflicts, so that a client gets the same error number
// as it would there.
type refusal struct {
	Message string
	// Causes are the texts of the innermost errors.
	Causes   []string
	Conflict *reflog.ConflictError
	Twin     *reflog.TwinError
	Missing  *chunk.MissingError
	// Troubled says that the cause is the voter's state and not the errand, so that another voter may do it.
	Troubled bool
	// voter is its address, which the follower fills in.
	voter string
}

func isTrouble(err error) bool {
	_, ofSystem := errors.AsType[syscall.Errno](err)
	is := func(trouble error) bool { return errors.Is(err, trouble) }
	return ofSystem || slices.ContainsFunc([]error{repo.ErrUnavailable, store.ErrCorrupt, store.ErrClosed, store.ErrNotWhole}, is)
}

func refusalOf(err error) *refusal {
	if err == nil {
		return nil
	}
	r := &refusal{Message: err.Error(), Causes: causesOf(err), Troubled: isTrouble(err)}
	r.Conflict, _ = errors.AsType[*reflog.ConflictError](err)
	r.Twin, _ = errors.AsType[*reflog.TwinError](err)
	r.Missing, _ = errors.AsType[*chunk.MissingError](err)
	return r
}

func causesOf(err error) (causes []string) {
	switch wrapper := err.(type) { //nolint:errorlint // it takes one step of the walk
	case nil:
		return nil
	case interface{ Unwrap() error }:
		return causesOf(wrapper.Unwrap())
	case interface{ Unwrap() []error }:
		for _, inner := range wrapper.Unwrap() {
			causes = append(causes, causesOf(inner)...)
		}
		return causes
	}
	return []string{err.Error()}
}

func (r *refusal) Error() string { return r.Message }

func (r *refusal) Is(target error) bool { return slices.Contains(r.Causes, target.Error()) }

func (r *refusal) Unwrap() error {
	switch {
	case r.Conflict != nil:
		return r.Conflict
	case r.Twin != nil:
		return r.Twin
	case r.Missing != nil:
		return r.Missing
	}
	return nil
}

// err is nil if the voter did the errand.
func (r reply) err() error {
	if r.Refusal == nil {
		return nil
	}
	return r.Refusal
}
