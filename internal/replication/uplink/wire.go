// Package uplink lets a follower's sessions write. It takes their errands to a voter, and admits them there.
//
// An errand has a line to itself: one connection, which goes back to a pool unless the voter keeps turns, locks or cargo for
// the session. Those end with the line. Each errand carries the user's password, so a follower's key opens nothing.
package uplink

import (
	"context"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

var service = peer.Service{Name: "uplink", Servers: peer.Voters, Callers: []status.Role{status.Relay, status.Replica}}

const (
	kindGreeting peer.Kind = iota + 1 // down, and first: a greeting
	kindPing                          // both ways: the sender's position
	kindRequest                       // up: a request. Its cargo follows, and then kindGo
	kindCargo                         // up: a bundle
	kindGo                            // up
	kindCancel                        // up: answer at once
	kindEnd                           // up: a repo.Subject
	kindFence                         // up: a reflog.Ticket, as Voter.FenceOrigin takes it
	kindReply                         // down: the reply to a request or a fence
	kindStuck                         // up, beside each ping while the follower's disk is stuck: it can use no turn
	kindAside                         // down, beside each ping while the voter stands aside
)

const (
	pingInterval = 400 * time.Millisecond
	// patience ends a silent line. It is about how long a follower that is paused, lags or uploads can keep a turn.
	patience = 2 * time.Second
	// maxFrame has room for a bundle whose chunks do not shrink.
	maxFrame = bundle.MaxSize + 1<<20
)

type greeting struct{ KeepsLocks, StandsAside bool }

type request struct {
	Subject        repo.Subject
	User, Password string
	// Mark is a place in the follower's log, which the voter must have reached.
	Mark   reflog.Mark
	Origin reflog.Ticket
	Body   []byte
	// Resumes says that the cargo adds to that which the voter keeps.
	Resumes bool `cbor:",omitempty"`
}

type reply struct {
	Body     []byte
	Refusal  *refusal
	Position reflog.Position
	// Keeps is about the request's subject, and KeepsCargo about repo.Shipped.
	Keeps      bool
	KeepsCargo bool `cbor:",omitempty"`
	// Misdirected says that the request was about named locks, which another voter now keeps. Nothing was done.
	Misdirected bool `cbor:",omitempty"`
}

// decode reads a frame whose texts, such as a password, need not be UTF-8.
func decode[T any](body []byte) (v T, err error) {
	err = decoding.Unmarshal(body, &v)
	return v, err
}

var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode() // these options are valid

// ping runs until ctx ends or the connection breaks. It calls beside before each.
func ping(ctx context.Context, conn *peer.Conn, head func() reflog.Head, beside func()) {
	for parallel.Sleep(ctx, pingInterval) {
		beside()
		if peer.SendValue(conn, kindPing, head().Position) != nil {
			return
		}
	}
}
