package uplink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

const (
	// maxLines bounds those of one pool that are in use. Both pools stay within a replica's share of a voter.
	maxLines = 96
	// idleLife is how long an unused line stays open.
	idleLife = time.Minute
	// lineWait is how long an errand waits for a line. It covers an election.
	lineWait    = 10 * time.Second
	redialPause = 200 * time.Millisecond
	// maxShunned is how many of five voters can be in trouble while the group is not.
	maxShunned = 2
)

var (
	errDiskHangs   = errors.New("the disk of this node hangs")
	errStandsAside = errors.New("the disk of the primary hangs")
)

// line is the follower's end of a connection to a voter.
type line struct {
	pool *pool
	// voter is the address that was dialled.
	voter string
	conn  *peer.Conn
	// life ends with the connection.
	life    context.Context
	hangUp  context.CancelCauseFunc
	replies chan reply
	used    time.Time
}

func (l *line) listen() error {
	for {
		kind, body, err := l.conn.Receive()
		if err != nil {
			return err
		} else if kind == kindAside && l.pool.hasChoice() {
			return errStandsAside
		} else if kind == kindPing || kind == kindAside {
			continue
		}
		r, err := decode[reply](body)
		if err != nil || kind != kindReply || len(l.replies) > 0 {
			return l.conn.Unexpected(kind)
		}
		if r.Refusal != nil {
			r.Refusal.voter = l.voter
		}
		l.replies <- r
	}
}

// heedDisk lets go of what the voter keeps for a session that may be waiting for the follower's disk, and so cannot.
func (l *line) heedDisk() {
	if disk := l.pool.uplink.disk; disk.Hangs() && l.pool.subject == repo.Locks {
		l.hangUp(errDiskHangs)
	} else if disk.IsStuck() {
		_ = l.conn.Send(kindStuck) // if that fails, so does listen
	}
}

// exchange calls send, and waits for the reply. After an error the line is dead.
func (l *line) exchange(ctx context.Context, send func() error) (reply, error) {
	if err := send(); err != nil {
		l.hangUp(err)
	}
	for interrupted, overdue := ctx.Done(), (<-chan time.Time)(nil); ; {
		select {
		case r := <-l.replies:
			return r, nil
		case <-l.life.Done():
			return reply{}, context.Cause(l.life)
		case <-interrupted:
			_ = l.conn.Send(kindCancel) // if that fails, so does listen
			interrupted, overdue = nil, time.After(patience)
		case <-overdue:
			l.hangUp(ctx.Err())
		}
	}
}

// pool has the lines for one subject.
type pool struct {
	uplink  *Uplink
	subject repo.Subject
	// inUse has a token for each line that is taken.
	inUse chan struct{}

	mu sync.Mutex
	// idle has the last used last.
	idle []*line
}

// hasChoice is false for named locks, which only one voter keeps. They need no disk.
func (p *pool) hasChoice() bool { return p.subject != repo.Locks }

// take gives a line that must be put back, to a voter that is not shunned. It fails with repo.ErrUnavailable. Whoever shuns
// a voter has had an answer from it, and so does not wait for another to come back.
func (p *pool) take(ctx context.Context, shunned ...string) (*line, error) {
	ctx, cancel := context.WithTimeout(ctx, lineWait)
	defer cancel()
	select {
	case p.inUse <- struct{}{}:
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %d other sessions of this node are busy with it", repo.ErrUnavailable, maxLines)
	}
	for {
		if l := p.takeIdle(shunned...); l != nil {
			return l, nil
		}
		l, err := p.dialQuickest(ctx, shunned)
		if err == nil {
			return l, nil
		} else if len(shunned) > 0 || !parallel.Sleep(ctx, redialPause) {
			<-p.inUse
			return nil, unavailable(err)
		}
	}
}

// avoidingTrouble calls ask again while a voter refuses for its own trouble, and another is in reach. The client did not
// choose the voter, and could not choose a better one.
func (p *pool) avoidingTrouble(ctx context.Context, ask func(shunned []string) error) error {
	for shunned := []string(nil); ; {
		err := ask(shunned)
		refused, _ := err.(*refusal) //nolint:errorlint // one that is wrapped leaves the outcome in doubt
		if refused == nil || !refused.Troubled || len(shunned) == maxShunned {
			return err
		}
		shunned = append(shunned, refused.voter)
		other, unreached := p.take(ctx, shunned...)
		if unreached != nil {
			return err
		}
		other.putBack() // on top, so later errands prefer it too
	}
}

// unavailable keeps only the text of the cause, which is no fault of the client's statement.
func unavailable(cause error) error { return fmt.Errorf("%w: %s", repo.ErrUnavailable, cause.Error()) }

func (p *pool) takeIdle(shunned ...string) *line {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = slices.DeleteFunc(p.idle, func(l *line) bool {
		if time.Since(l.used) > idleLife {
			l.hangUp(nil)
		}
		return l.life.Err() != nil
	})
	for i, l := range slices.Backward(p.idle) {
		if !slices.Contains(shunned, l.voter) {
			p.idle = slices.Delete(p.idle, i, i+1)
			return l
		}
	}
	return nil
}

func (l *line) putBack() {
	p := l.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	l.used, p.idle = time.Now(), append(p.idle, l)
	<-p.inUse
}

func (p *pool) closeIdle() {
	for l := p.takeIdle(); l != nil; l = p.takeIdle() {
		l.hangUp(nil)
	}
}

// dialQuickest dials all voters at once, and keeps the first that will serve. So it finds a near one, and waits for no
// dead one.
func (p *pool) dialQuickest(ctx context.Context, shunned []string) (*line, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses := slices.DeleteFunc(slices.Clone(p.uplink.opts.Voters()), func(address string) bool {
		return slices.Contains(shunned, address)
	})
	dialled, failures := make(chan *line), make(chan error, len(addresses))
	for _, address := range addresses {
		go func() {
			l, err := p.dial(address) // it runs to its end, since a voter would log a broken handshake
			if err != nil {
				failures <- err
				return
			}
			select {
			case dialled <- l:
			case <-ctx.Done():
				l.hangUp(nil)
			}
		}()
	}
	err := errors.New("this node knows of no primary yet")
	for range addresses {
		select {
		case l := <-dialled:
			return l, nil
		case err = <-failures:
		case <-ctx.Done():
			return nil, errors.New("no primary that could serve has answered this node")
		}
	}
	return nil, err
}

func (p *pool) dial(address string) (_ *line, err error) {
	opts := &p.uplink.opts
	// A voter that is silent must not keep the others from being dialled again.
	ctx, cancel := context.WithTimeout(p.uplink.life, patience+opts.Credentials.Slack(address))
	defer cancel()
	l := &line{pool: p, voter: address, replies: make(chan reply, 1)}
	l.life, l.hangUp = context.WithCancelCause(p.uplink.life)
	spare := context.AfterFunc(ctx, func() { l.hangUp(ctx.Err()) })
	if l.conn, err = opts.Credentials.Dial(l.life, address, service); err != nil {
		return nil, err
	}
	l.conn.Patience = patience + opts.Credentials.Slack(address)
	hello, err := peer.ReceiveValue[greeting](l.conn, kindGreeting)
	switch {
	case err != nil:
		return nil, err
	case hello.StandsAside && p.hasChoice():
		return nil, errStandsAside
	case p.subject == repo.Locks && !hello.KeepsLocks:
		return nil, errors.New("the primary that keeps the named locks is out of this node's reach")
	case !spare():
		return nil, ctx.Err()
	}
	go ping(l.life, l.conn, opts.Store.Head, l.heedDisk)
	go func() { l.hangUp(l.listen()) }()
	return l, nil
}
