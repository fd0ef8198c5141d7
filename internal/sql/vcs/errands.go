package vcs

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// A transaction on a follower runs as it would on a voter, until it needs the group. It then sends a voter an errand,
// which a Guest does there. Usually the only one is its draft, which the voter replays on the branch's head. So a busy
// branch costs a distant writer nothing.

const (
	// maxSendings bounds how often a write is sent after the answer was lost, and the log has shown that it did not land.
	maxSendings = 4
	// showPatience is how long a confirmation waits for the follower to show the write to other sessions too.
	showPatience = 2 * time.Second
	// aheadBytes of new chunks are worth a round trip before the turn.
	aheadBytes = 256 << 10
)

// errand has one of its first nine fields set.
type errand struct {
	Land    *draft            `cbor:",omitempty"`
	Submit  *reflog.Proposal  `cbor:",omitempty"`
	Hold    []reflog.Ref      `cbor:",omitempty"`
	Draw    *drawRequest      `cbor:",omitempty"`
	Survey  *surveyRequest    `cbor:",omitempty"`
	Restart *repo.CounterName `cbor:",omitempty"`
	PassOn  *repo.CounterName `cbor:",omitempty"`
	Find    *chunk.Addr       `cbor:",omitempty"`
	// Ahead only brings chunks, for a later write to a database.
	Ahead *string `cbor:",omitempty"`
	// Tag goes with Restart.
	Tag uint64 `cbor:",omitempty"`
	// EditBytes is that of the draft.
	EditBytes int64 `cbor:",omitempty"`
}

func (e errand) isAnsweredBy(said response) bool {
	switch {
	case e.Land != nil || e.Submit != nil:
		return said.Landed != nil || said.Clash != nil && e.Land != nil
	case e.Hold != nil:
		return said.HeldAt != nil
	}
	return e.Draw == nil && e.PassOn == nil && e.Survey == nil || said.Drawn != nil
}

// takesWrites is false on a follower that is not set to.
func (r *Repo) takesWrites() bool {
	return r.sequencer != nil || r.uplink != nil && r.uplink.Accepting()
}

// visitor is a transaction on a follower, where it deals with a voter.
type visitor struct{ *Tx }

// send has a voter do an errand. The cargo is nil unless that is a write.
func (t visitor) send(ctx context.Context, e errand, cargo *repo.Cargo) (said response, reply repo.Reply, _ error) {
	body, err := encoding.Marshal(e)
	if err != nil {
		return said, reply, err
	}
	if cargo != nil {
		t.sentBytes = max(t.stage.size(), 1)
		defer limits.Spare(ctx)()
	}
	reply, err = t.owner.Visit().Ask(ctx, repo.Errand{
		Subject: repo.Changes, Body: body, Cargo: cargo, Locked: t.owner.Tenure() != 0,
	})
	if err == nil && (decoding.Unmarshal(reply.Body, &said) != nil || !e.isAnsweredBy(said)) {
		// The voter is done with the errand, so nothing is left to fence. But a write may have landed.
		err = errors.New("the primary's answer cannot be read")
		if cargo != nil {
			err = fmt.Errorf("%w: %w", repo.ErrUnknownOutcome, err)
		}
		return response{}, reply, err
	}
	return said, reply, err
}

// voterLacks reports whether the voter that takes a follower's write has said that it lacks a commit. That settles it, as for
// a write at that voter. Reading through could tell only once every voter had answered, also one that is cut off.
func (t visitor) voterLacks(ctx context.Context, addr chunk.Addr) bool {
	if t.repo.uplink == nil || t.stage == nil {
		return false
	}
	said, _, err := t.send(ctx, errand{Find: &addr}, nil)
	return err == nil && said.Lacks
}

// sendWrite is send for a write that the log would name by a request, after a position.
func (t visitor) sendWrite(
	ctx context.Context, e errand, cargo *repo.Cargo, request reflog.RequestID, after reflog.Position,
) (landing, error) {
	for sendings := 1; ; sendings++ {
		said, reply, err := t.send(ctx, e, cargo)
		if unanswered, lost := errors.AsType[*repo.UnansweredError](err); lost {
			landed, err := t.repo.lookFor(ctx, request, after, t.repo.uplink.Settle(ctx) == nil, unanswered)
			if !errors.Is(err, errOvertaken) {
				return landed, err
			} else if sendings == maxSendings {
				return landing{}, fmt.Errorf("%w: %s", repo.ErrUnavailable, unanswered.Error())
			}
			continue
		}
		if said.Landed != nil {
			t.withdrawCargo()
			t.awaitShown(ctx, said.Landed.Position)
			return *said.Landed, nil
		}
		if t.refusedAt = max(t.refusedAt, reply.Position); said.Clash != nil {
			return landing{}, e.Land.changedSince(said.Clash)
		}
		return landing{}, err
	}
}

// awaitShown may give up, since the session's own reads wait for the position anyway.
func (t visitor) awaitShown(ctx context.Context, position reflog.Position) {
	ctx, cancel := context.WithTimeout(ctx, showPatience)
	defer cancel()
	if view, err := t.repo.progress.Applied(ctx, position); err == nil {
		view.Release()
	}
}

// land is Tx.land. A draft that cannot travel holds the turn from here, for a round trip.
func (t visitor) land(ctx *sql.Context, c *Checkout, d draft, travels bool) (landing, error) {
	ownBytes := d.stage.size()
	if travels {
		if err := t.repo.rivals.checkBeforeSending(ctx, &d); err != nil {
			return landing{}, err
		}
		if err := d.build(ctx); err != nil {
			return landing{}, err
		}
		edits := reflog.Update{Expect: reflog.State{Target: d.Base}, Target: d.Root}
		cargo := &repo.Cargo{Stage: d.stage.Stage, Moves: []reflog.Update{edits}, Old: d.chunks}
		landed, err := t.sendWrite(ctx, errand{Land: &d, EditBytes: d.editBytes}, cargo, d.Request, d.Position)
		if !d.mayOutlast(err) {
			return landed, err
		}
	}
	if err := lander(t).catchUp(ctx, c, &d, ownBytes); err != nil {
		return landing{}, err
	}
	return lander(t).landAlone(ctx, c, &d)
}

// sendAhead is repo.Stage's SendAhead, on any node.
func sendAhead(ctx context.Context, t *Tx, p *reflog.Proposal) error {
	if t.repo.uplink == nil {
		return t.stage.SendAhead(ctx, p)
	} else if t.stage.size()-t.sentBytes < aheadBytes {
		return nil
	}
	view, err := t.repo.progress.Applied(ctx, 0)
	if err != nil {
		return err
	}
	defer view.Release()
	// If this fails, the write itself brings the chunks, and tells of any lasting cause.
	_, _, _ = visitor{t}.send(ctx, errand{Ahead: &p.Database}, &repo.Cargo{Stage: t.stage.Stage, Moves: p.Updates, Old: view})
	return ctx.Err()
}

// withdrawCargo lets a voter drop the chunks that it keeps for a follower's next try.
func (t *Tx) withdrawCargo() {
	if t.sentBytes > 0 {
		t.sentBytes = 0
		t.owner.Visit().End(repo.Shipped)
	}
}

// submitStaged is repo.Node's Submit, on any node.
func submitStaged(ctx context.Context, t *Tx, p *reflog.Proposal) (reflog.Position, error) {
	if t.repo.uplink == nil {
		defer limits.Spare(ctx)()
		return t.submitLeased(ctx, p)
	}
	view, err := t.repo.progress.Applied(ctx, 0)
	if err != nil {
		return 0, err
	}
	defer view.Release()
	cargo := &repo.Cargo{Stage: t.stage.Stage, Moves: p.Updates, Old: view}
	landed, err := visitor{t}.sendWrite(ctx, errand{Submit: p}, cargo, p.Request, view.Head().Position)
	if chunk.IsMissing(err) && !errors.Is(err, repo.ErrUnknownOutcome) && !errors.Is(err, repo.ErrUnavailable) {
		return 0, fmt.Errorf("commit %w: the primaries no longer have all that the change builds on", ErrNotFound)
	}
	return landed.Position, err
}

// takeTurns is Tx.takeTurns. The voter keeps them until the session's next write has ended.
func (t visitor) takeTurns(ctx context.Context, refs []reflog.Ref) error {
	said, reply, err := t.send(ctx, errand{Hold: refs}, nil)
	if err != nil {
		return err
	}
	visit, lost := t.owner.Visit(), reply.Lost
	if t.losses.lags = said.Lags; lost == nil { // the write goes on without turns, and may be lucky
		lost = make(chan struct{})
	}
	release := func() { visit.End(repo.Changes) }
	for _, ref := range refs {
		t.turns = append(t.turns, heldTurn{ref: ref, position: *said.HeldAt, release: release, lost: lost})
	}
	t.allowance.Store(&allowance{left: leaseTime, giveBack: func() {
		if !parallel.IsClosed(lost) { // or the visit may have later turns
			release()
		}
	}})
	return nil
}
