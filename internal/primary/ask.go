package primary

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// A voter asks the leader to make a write for it, or for a branch's turn, over one connection for each term. Each frame
// starts with a uvarint: the number of its question, or the term in a ping. Both sides ping. When the connection ends,
// the leader releases all that it holds for that voter.
var askService = peer.Service{Name: "ask", Servers: peer.Voters, Callers: peer.Voters}

const (
	kindTerm     peer.Kind = iota + 1 // the first frame, and the ping
	kindQuestion                      // position body bundle
	kindEnd                           // the asker needs no answer, or no longer what was kept for it
	kindAnswer                        // body
	kindKept                          // body, of an answer that waits for kindEnd
	kindDeclined                      // the leader has done nothing
)

const (
	askPing = 2 * consensus.TickInterval
	// askPatience ends a silent connection. It is about how long a paused voter can keep a branch's turn.
	askPatience = time.Second
	// redialPatience is short, since the fault that ended a connection may hold up the next, while Raft goes round it.
	redialPatience = askPatience / 4
	// stuckVotersTurn lets a voter whose disk is stuck end a statement that needs no disk.
	stuckVotersTurn = 3 * time.Second
	// maxQuestionBody leaves room for a bundle within peer.MaxRequest.
	maxQuestionBody = 1 << 20
)

// asker is the connection to one term's leader.
type asker struct {
	term uint64
	// way is the voter that was dialled: the leader, or one that passes the connection on.
	way string
	// patience is how long a question waits for the dial.
	patience time.Duration
	// ready is closed when the dial has ended. conn is nil if it failed.
	ready chan struct{}
	conn  *peer.Conn
	life  context.Context
	end   context.CancelCauseFunc

	mu      sync.Mutex
	last    uint64
	waiting map[uint64]chan<- reply
	kept    int
}

type reply struct {
	kind peer.Kind
	body []byte
}

// asking is this voter's end of those connections, whether it asks or leads.
type asking struct {
	*surroundings
	seat   *seat
	links  *links
	writer *writer

	answerer atomic.Pointer[repo.Answerer]
	// asker is guarded by the seat's lock.
	asker *asker
}

// leaderAsker returns nil unless another voter leads and can be reached.
func (as *asking) leaderAsker(ctx context.Context) (a *asker) {
	as.seat.tell(func(core *consensus.Core) {
		s := core.Status()
		if s.Leader == "" || s.Leader == as.name {
			return
		}
		if as.asker != nil && as.asker.way != s.WayToLeader && as.asker.idle() {
			as.asker.end(errors.New("there is a better way to it"))
		}
		if as.asker == nil || as.asker.term != s.Term || as.asker.life.Err() != nil {
			next := &asker{
				term: s.Term, way: s.WayToLeader, ready: make(chan struct{}), waiting: map[uint64]chan<- reply{},
				patience: askPatience,
			}
			if old := as.asker; old != nil && old.term == next.term && old.way == next.way {
				next.patience = redialPatience
			}
			next.life, next.end = context.WithCancelCause(as.life)
			if !as.spawn(func(context.Context) { next.end(as.runAsker(next, s.Leader)) }) {
				next.end(errStopping)
				return
			}
			as.asker = next
		}
		a = as.asker
	})
	if a == nil {
		return nil
	}
	select {
	case <-a.ready:
		if a.conn != nil && a.life.Err() == nil {
			return a
		}
	case <-time.After(a.patience): // the dial goes on, for a later question
	case <-ctx.Done():
	}
	return nil
}

// runAsker dials, and hands out replies until the connection ends.
func (as *asking) runAsker(a *asker, leader string) error {
	began := time.Now()
	timeout := time.AfterFunc(linkPatience, func() { a.end(context.DeadlineExceeded) })
	conn, err := as.links.dialByWayOf(a.life, a.way, leader, askService)
	timeout.Stop()
	if err == nil {
		conn.Patience = askPatience + time.Since(began) // the leader's first ping takes a round trip
		err = sendNumbered(conn, kindTerm, a.term)
	}
	if err != nil {
		close(a.ready)
		parallel.Sleep(a.life, retryInterval) // meanwhile nobody dials again
		return err
	}
	a.conn = conn
	close(a.ready)
	as.running.Go(func() { a.end(as.pingInTerm(a.life, conn, a.term)) })
	for {
		kind, number, body, err := receiveNumbered(conn)
		if err != nil {
			return err
		}
		if kind != kindTerm {
			a.settle(number, reply{kind, body})
		}
	}
}

// pingInTerm returns when the connection is of no more use.
func (as *asking) pingInTerm(ctx context.Context, conn *peer.Conn, term uint64) error {
	for parallel.Sleep(ctx, askPing) {
		if as.seat.standing().Term != term {
			return errors.New("its term has ended")
		}
		if err := sendNumbered(conn, kindTerm, term); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (a *asker) idle() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.waiting) == 0 && a.kept == 0
}

// keep counts an answer that the leader keeps something for, until ctx ends.
func (a *asker) keep(ctx context.Context) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.kept++
	context.AfterFunc(ctx, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.kept--
	})
}

func (a *asker) expect(replies chan<- reply) (number uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.last++
	a.waiting[a.last] = replies
	return a.last
}

func (a *asker) settle(number uint64, r reply) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if replies, ok := a.waiting[number]; ok {
		delete(a.waiting, number)
		replies <- r
	}
}

// AskLeader implements repo.Sequencer.
func (g sequencer) AskLeader(
	ctx context.Context, q repo.Question, staged repo.Stage, moves ...reflog.Update,
) (repo.Answer, error) {
	a := g.asking.leaderAsker(ctx)
	if a == nil || len(q.Body) > maxQuestionBody {
		return repo.Answer{}, repo.ErrNotAsked
	}
	var packed []byte
	if staged != nil {
		marker := staged.(*stage).NewMarker()
		var fits bool
		// Whatever stops the packing will stop this voter's own try too, and be reported then.
		packed, fits, _ = staged.(*stage).describe(&reflog.Proposal{Updates: moves}, marker, staged).Pack(ctx)
		marker.Release()
		if !fits {
			return repo.Answer{}, repo.ErrNotAsked
		}
	}
	replies := make(chan reply, 1)
	number := a.expect(replies)
	defer a.settle(number, reply{})
	end := func() { _ = sendNumbered(a.conn, kindEnd, number) } // a broken connection ends everything
	head := codec.AppendBytes(binary.AppendUvarint(nil, uint64(q.Position)), q.Body)
	cause := sendNumbered(a.conn, kindQuestion, number, head, codec.AppendBytes(nil, packed))
	// After an end the leader answers at once, and so says whether it has acted.
	for interrupted, patience := ctx.Done(), (<-chan time.Time)(nil); cause == nil; {
		select {
		case r := <-replies:
			if r.kind == kindDeclined {
				return repo.Answer{}, repo.ErrNotAsked
			} else if r.kind != kindKept {
				return repo.Answer{Body: r.body, End: func() {}, Lost: a.life.Done()}, nil
			}
			// A voter's writer may be stuck with its disk, while its pings go on.
			atLeast := askPing
			if g.store.Disk().IsStuck() { // this writer has come so far without it
				atLeast = stuckVotersTurn
			}
			kept, giveBack := g.seat.endingWhen(a.life, atLeast, func(s standing) bool { return !s.current || s.isStuck })
			a.keep(kept)
			context.AfterFunc(kept, end)
			return repo.Answer{Body: r.body, End: giveBack, Lost: kept.Done()}, nil
		case <-a.life.Done():
			cause = context.Cause(a.life)
		case <-interrupted:
			end()
			interrupted, patience = nil, time.After(askPatience)
		case <-patience:
			cause = ctx.Err()
		}
	}
	return repo.Answer{}, &repo.UnansweredError{Cause: cause}
}

// Serve implements repo.Sequencer.
func (g sequencer) Serve(answerer repo.Answerer) { g.asking.answerer.Store(&answerer) }

func (as *asking) serveAsker(ctx context.Context, conn *peer.Conn) error {
	conn.Patience = askPatience
	kind, term, _, err := receiveNumbered(conn)
	if err != nil {
		return err
	} else if kind != kindTerm || term == 0 {
		return conn.Unexpected(kind)
	}
	ctx, cancel := context.WithCancel(ctx)
	s := &askSession{owner: as, conn: conn, idle: make(chan func()), open: map[uint64]context.CancelFunc{}}
	defer s.work.Wait()
	defer cancel()
	s.work.Go(func() {
		_ = as.pingInTerm(ctx, conn, term)
		conn.Close()
	})
	for {
		kind, number, body, err := receiveNumbered(conn)
		if err == nil && kind == kindQuestion {
			err = s.start(ctx, number, body)
		} else if err == nil && kind == kindEnd {
			s.end(number)
		}
		if err != nil {
			return err
		}
	}
}

// askSession is the leader's side of one connection.
type askSession struct {
	owner *asking
	conn  *peer.Conn
	work  sync.WaitGroup
	// idle leads to the goroutines that have answered before. A new one would spend long growing its stack.
	idle chan func()

	mu   sync.Mutex
	open map[uint64]context.CancelFunc
}

func (s *askSession) start(ctx context.Context, number uint64, question []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.open) >= maxWaiters {
		return fmt.Errorf("%s has asked more than %d questions at once", s.conn.Peer.Name, maxWaiters)
	}
	asked, end := context.WithCancel(ctx)
	s.open[number] = end
	task := func() {
		defer s.end(number)
		s.owner.answer(asked, s.conn, number, question)
	}
	select {
	case s.idle <- task:
	default:
		s.work.Go(func() { s.keepWorking(ctx, task) })
	}
	return nil
}

func (s *askSession) keepWorking(ctx context.Context, task func()) {
	for {
		task()
		select {
		case task = <-s.idle:
		case <-time.After(askPatience):
			return
		case <-ctx.Done():
			return
		}
	}
}

func (s *askSession) end(number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if end := s.open[number]; end != nil {
		end()
		delete(s.open, number)
	}
}

// answer ignores a failure to send, since the asker then sees the connection end.
func (as *asking) answer(ctx context.Context, conn *peer.Conn, number uint64, question []byte) {
	staged := as.writer.newStage()
	defer staged.Close()
	q, err := as.unpackQuestion(ctx, question, staged)
	answerer := as.answerer.Load()
	if err != nil || answerer == nil {
		_ = sendNumbered(conn, kindDeclined, number)
		return
	}
	body, release := (*answerer)(ctx, q, staged)
	if release == nil {
		_ = sendNumbered(conn, kindAnswer, number, body)
		return
	}
	defer release()
	_ = sendNumbered(conn, kindKept, number, body)
	<-ctx.Done()
}

func (as *asking) unpackQuestion(ctx context.Context, data []byte, into *stage) (repo.Question, error) {
	r := codec.NewReader(data)
	q := repo.Question{Position: reflog.Position(r.Uvarint()), Body: r.Bytes()}
	packed := r.Bytes()
	if err := r.Close(); err != nil {
		return q, err
	}
	view, err := as.seat.viewFrom(ctx, q.Position)
	if err != nil {
		return q, err
	}
	defer view.Release()
	contents, err := bundle.Unpack(ctx, as.opts.Format, view, packed)
	for _, c := range contents.Chunks {
		err = errors.Join(err, into.PutChunk(ctx, c))
	}
	return q, err
}

func sendNumbered(conn *peer.Conn, kind peer.Kind, number uint64, parts ...[]byte) error {
	return conn.Send(kind, append([][]byte{binary.AppendUvarint(nil, number)}, parts...)...)
}

func receiveNumbered(conn *peer.Conn) (_ peer.Kind, number uint64, rest []byte, _ error) {
	kind, body, err := conn.Receive()
	if err != nil {
		return 0, 0, nil, err
	}
	number, size := binary.Uvarint(body)
	if size <= 0 {
		return 0, 0, nil, codec.ErrMalformed
	}
	return kind, number, body[size:], nil
}
