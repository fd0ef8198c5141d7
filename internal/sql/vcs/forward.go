package vcs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// A voter asks the leader to land a draft, to hold a branch's turn, or to draw AUTO_INCREMENT values. This file has
// both the voter's side and the leader's.

// request has at most one of its pointers set.
type request struct {
	Land *draft       `cbor:",omitempty"`
	Hold *reflog.Ref  `cbor:",omitempty"`
	Draw *drawRequest `cbor:",omitempty"`
}

// response has at most one of its fields set. With none the leader has done nothing, and the voter tries by itself,
// which also gives it the reason.
type response struct {
	Landed       *landing          `cbor:",omitempty"`
	Clash        *table.ClashError `cbor:",omitempty"`
	Unknown      bool              `cbor:",omitempty"`
	FalsePremise bool              `cbor:",omitempty"`
	HeldAt       *reflog.Position  `cbor:",omitempty"`
	Drawn        *uint64           `cbor:",omitempty"`
	// These are only for a follower. Life goes with Drawn.
	Life *counterLife `cbor:",omitempty"`
	// Lags says that there is no turn at HeldAt.
	Lags  bool `cbor:",omitempty"`
	Lacks bool `cbor:",omitempty"`
	// Seen and Aliases go with the Drawn of a survey.
	Seen    reflog.Position `cbor:",omitempty"`
	Aliases []string        `cbor:",omitempty"`
}

// These options are valid, so there is no error. Messages and the values of rows need not be UTF-8.
var (
	encoding, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
	decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()
)

// forward tries once to land a draft through the leader's queue. It may fail as enqueue does, or with repo.ErrNotAsked.
func (r *Repo) forward(ctx context.Context, d draft) (_ landing, err error) {
	if err := d.build(ctx); err != nil {
		return landing{}, err
	}
	if d.Fencing.Ticket, err = r.sequencer.NewTicket(ctx); err != nil {
		return landing{}, err
	}
	body, err := encoding.Marshal(request{Land: &d})
	if err != nil {
		return landing{}, err
	}
	edits := reflog.Update{Expect: reflog.State{Target: d.Base}, Target: d.Root}
	answer, err := r.sequencer.AskLeader(ctx, repo.Question{Position: d.Position, Body: body}, d.stage.Stage, edits)
	if unanswered, ok := errors.AsType[*repo.UnansweredError](err); ok {
		return r.findOutcome(ctx, d, unanswered)
	} else if err != nil {
		return landing{}, err
	}
	defer answer.End()
	var said response
	switch err := decoding.Unmarshal(answer.Body, &said); {
	case err != nil || said.Unknown:
		return r.findOutcome(ctx, d, &repo.UnansweredError{Cause: errors.New("it could not tell")})
	case said.Landed != nil:
		return *said.Landed, nil
	case said.FalsePremise:
		return landing{}, reflog.ErrFalsePremise
	case said.Clash != nil:
		return landing{}, d.changedSince(said.Clash)
	}
	return landing{}, errMustHold
}

// findOutcome voids a draft's ticket, and looks for its entry.
func (r *Repo) findOutcome(ctx context.Context, d draft, unanswered *repo.UnansweredError) (landing, error) {
	r.sequencer.Abandon(d.Fencing.Ticket)
	return r.lookFor(ctx, d.Request, d.Position, r.sequencer.Fence(ctx) == nil, unanswered)
}

// lookFor finds the entry of a write that was sent after a position. If there is none though the write is void, there never
// will be, and it fails with errOvertaken.
func (r *Repo) lookFor(
	ctx context.Context, request reflog.RequestID, after reflog.Position, void bool, unanswered *repo.UnansweredError,
) (landing, error) {
	switch landed, whole := r.searchLog(ctx, request, after); {
	case landed.Position != 0:
		return landed, nil
	case void && whole:
		return landing{}, errOvertaken
	}
	return landing{}, fmt.Errorf("%w: %w", repo.ErrUnknownOutcome, unanswered)
}

// searchLog reads the entries after a position. whole is false if this node lacks some of them, or if a promotion is among
// them, which may have set the write aside under another name.
func (r *Repo) searchLog(ctx context.Context, request reflog.RequestID, after reflog.Position) (_ landing, whole bool) {
	view, err := r.progress.Applied(ctx, 0)
	if err != nil {
		return landing{}, false
	}
	defer view.Release()
	if view.Head().Epoch.Start > after {
		return landing{}, false
	}
	for event, err := range view.Events(after) {
		if err != nil || event.Resync {
			return landing{}, false
		}
		if event.Request == request {
			own := event.Changes[0]
			return landing{Before: own.Old, Head: own.New, Position: event.Position}, true
		}
	}
	return landing{}, true
}

// askLeader is for requests that do no harm if their answer is lost. The response is then empty.
func (r *Repo) askLeader(ctx context.Context, asked request, at reflog.Position) (said response, _ repo.Answer) {
	unanswered := repo.Answer{End: func() {}}
	body, err := encoding.Marshal(asked)
	if err != nil {
		return response{}, unanswered
	}
	answer, err := r.sequencer.AskLeader(ctx, repo.Question{Position: at, Body: body}, nil)
	if err != nil {
		return response{}, unanswered
	}
	if decoding.Unmarshal(answer.Body, &said) != nil {
		return response{}, answer
	}
	return said, answer
}

// holdAtLeader waits for the turn in the leader's queue, unless this voter leads or cannot reach the leader.
func (r *Repo) holdAtLeader(ctx context.Context, ref reflog.Ref) (_ heldTurn, given bool) {
	said, answer := r.askLeader(ctx, request{Hold: &ref}, 0)
	if said.HeldAt == nil {
		answer.End()
		return heldTurn{}, false
	}
	return heldTurn{ref: ref, position: *said.HeldAt, release: answer.End, lost: answer.Lost}, true
}

// reachesAnotherLeader sends a request that asks for nothing.
func (r *Repo) reachesAnotherLeader(ctx context.Context) bool {
	_, answer := r.askLeader(ctx, request{}, 0)
	answer.End()
	return answer.Lost != nil
}

// drawAtLeader takes AUTO_INCREMENT values from the leader's supply, for a transaction at a position.
func (r *Repo) drawAtLeader(ctx context.Context, want drawRequest, at reflog.Position) (first uint64, given bool) {
	said, answer := r.askLeader(ctx, request{Draw: &want}, at)
	answer.End()
	if said.Drawn == nil {
		return 0, false
	}
	return *said.Drawn, true
}

// answer is the leader's side, a repo.Answerer.
func (r *Repo) answer(ctx context.Context, q repo.Question, stage repo.Stage) (body []byte, release func()) {
	var asked request
	var said response
	defer func() {
		if cause := recover(); cause != nil { // as in a statement, a panic fails one transaction
			slog.Error("a request of another voter panicked", "cause", cause, "stack", string(debug.Stack()))
			said = response{Unknown: true}
		}
		body, _ = encoding.Marshal(said) // an empty body also reads as an unknown outcome
	}()
	switch err := decoding.Unmarshal(q.Body, &asked); {
	case err != nil:
	case asked.Land != nil:
		said = r.landForwarded(ctx, *asked.Land, stage)
	case asked.Draw != nil:
		said = r.drawForwarded(ctx, *asked.Draw)
	case asked.Hold != nil:
		if turn, err := r.holdHere(ctx, *asked.Hold); err == nil {
			said.HeldAt, release = &turn.position, turn.release
		}
	}
	return nil, release
}

func (r *Repo) drawForwarded(ctx context.Context, want drawRequest) response {
	view, err := r.sequencer.Applied(ctx, 0)
	if err != nil {
		return response{}
	}
	t := r.Begin(nil) // it only reads its view, and so needs no owner
	t.view, t.rights = view, access.Holding("", access.ReadOnly)
	defer t.Close()
	first, err := counters{t, want.Database}.drawHere(ctx, want)
	if err != nil {
		return response{}
	}
	return response{Drawn: &first}
}

// replaySessions stand in for the sessions of other nodes. They are slow to make.
var replaySessions = sync.Pool{New: func() any { return sql.NewBaseSession() }}

func replayContext(ctx context.Context) (_ *sql.Context, done func()) {
	session := replaySessions.Get().(*sql.BaseSession)
	return sql.NewContext(ctx, sql.WithSession(session)), func() {
		session.ClearWarnings()
		replaySessions.Put(session)
	}
}

func (r *Repo) landForwarded(ctx context.Context, d draft, stage repo.Stage) response {
	if d.Fencing.Premise.NeedsQuiet() && !r.isQuietSince(ctx, d) {
		return response{FalsePremise: true}
	}
	if view, err := r.sequencer.Applied(ctx, 0); err == nil {
		r.rivals.moves.follow(view)
		view.Release()
	}
	replayCtx, done := replayContext(ctx)
	defer done()
	d.stage, d.chunks = &meteredStage{Stage: stage, limit: r.maxBytes}, stage
	for range maxQueuedTries {
		landed, err := r.enqueue(replayCtx, d)
		if err == nil {
			return response{Landed: &landed}
		}
		if !errors.Is(err, errOvertaken) {
			clash, _ := errors.AsType[*table.ClashError](err)
			return response{
				Clash: clash, Unknown: errors.Is(err, repo.ErrUnknownOutcome), FalsePremise: errors.Is(err, reflog.ErrFalsePremise),
			}
		}
	}
	return response{}
}

// isQuietSince keeps a draft that would be refused out of the queue, where others would build on it.
func (r *Repo) isQuietSince(ctx context.Context, d draft) bool {
	view, err := r.sequencer.Applied(ctx, 0)
	if err != nil {
		return false
	}
	defer view.Release()
	q := r.queues.join(d.Ref)
	defer r.queues.leave(q)
	return view.Head().Position == d.Position && q.members.Load() == 1
}
