package uplink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

const (
	// maxGuests bounds the lines that one voter serves.
	maxGuests = 8192
	// A bundle of scattered edits unpacks to about unpackedShare times its size, and none to more than maxUnpacked.
	unpackedShare = 64
	maxUnpacked   = max(bundle.MaxSize, patch.MaxSize)
	// keptBytes is the least cargo that is kept for another try.
	keptBytes = 256 << 10
)

// Voter is a member of the primary group.
type Voter interface {
	repo.Node
	// ProvenWithin reports whether it has lately been in touch with a majority.
	ProvenWithin(bound time.Duration) bool
	// StandsAside says that followers should take to other voters what those can do as well.
	StandsAside() bool
	// FenceOrigin has the group void a follower's tickets up to one, and returns once that is applied here. The number
	// zero begins a run in place of the follower's last.
	FenceOrigin(ctx context.Context, upTo reflog.Ticket) error
}

// Host serves the uplinks of followers, on a voter.
type Host struct {
	Voter  Voter
	Head   func() reflog.Head
	Format chunk.Format
	Users  access.Authenticator
	// MaxConnections bounds the errands under way, as a user's limit on connections bounds that user's.
	MaxConnections int
	// MaxBytes bounds the chunks of one write.
	MaxBytes int64
	NewGuest func() access.Guest

	guests atomic.Int32
	heads  recentHeads
	// usage counts errands apart from the voter's own clients, since theirs did not choose this voter.
	usage access.Usage
}

var (
	errOutOfTouch = errors.New("it is out of touch with the other primaries")
	errUserGone   = errors.New("the user who holds its named locks is shut out")
	errCalledOff  = fmt.Errorf("%w by the follower", context.Canceled)
)

// Serve adds the service to a server.
func (h *Host) Serve(server *peer.Server) { server.Handle(service, h.serve) }

func (h *Host) serve(ctx context.Context, conn *peer.Conn) error {
	defer h.guests.Add(-1)
	if h.guests.Add(1) > maxGuests {
		return fmt.Errorf("it has %d connections for the writes of followers, which is the limit", maxGuests)
	} else if !h.Voter.ProvenWithin(patience) {
		return errOutOfTouch
	}
	conn.Limit, conn.Patience = maxFrame, patience
	hello := greeting{KeepsLocks: h.Voter.Coordinates() == nil, StandsAside: h.Voter.StandsAside()}
	if err := peer.SendValue(conn, kindGreeting, hello); err != nil {
		return err
	}
	work, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, conn.Close)()
	s := &stay{Host: h, conn: conn, guest: h.NewGuest(), frames: make(chan frame), stuck: make(chan struct{}, 1)}
	defer s.guest.End(repo.Locks)
	defer s.guest.End(repo.Changes)
	defer s.dropCargo()
	go ping(ctx, conn, h.Head, func() {
		h.heads.overdue(h.Head().Position)
		if h.Voter.StandsAside() {
			_ = conn.Send(kindAside) // if that fails, so does listen
		}
	})
	work.Go(func() error { return s.listen(ctx) })
	work.Go(func() error { return s.obey(ctx) })
	return work.Wait()
}

// stay is the voter's end of a line.
type stay struct {
	*Host
	conn   *peer.Conn
	guest  access.Guest
	frames chan frame
	stuck  chan struct{}
	// shown is the follower's position, by its last ping.
	shown atomic.Uint64
	// holder gives the rights of the user whose named locks the guest keeps, or is nil. The follower may be the last to
	// hear that the user is gone.
	holder atomic.Pointer[func() *access.Rights]
	// lapsed says that the follower believes in a turn that it has lost by lagging.
	lapsed bool
	// stage is nil between errands, unless it is kept. Its chunks have stagedBytes, and the most that one errand has brought
	// is largestCargo.
	stage                     repo.Stage
	stagedBytes, largestCargo int64
}

func (s *stay) dropCargo() {
	if s.stage != nil {
		s.stage.Close()
	}
	s.stage, s.stagedBytes, s.largestCargo = nil, 0, 0
}

type frame struct {
	kind peer.Kind
	body []byte
	// wanted ends when the follower cancels the latest request or fence.
	wanted context.Context
}

// listen goes on during an errand, and so notices when that is called off or the follower is gone. It hangs up when the
// voter can take no more writes, so that the follower turns to another.
func (s *stay) listen(ctx context.Context) error {
	for {
		if err := s.listenUntilCancel(ctx); err != nil {
			return err
		}
	}
}

func (s *stay) listenUntilCancel(ctx context.Context) error {
	wanted, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for {
		kind, body, err := s.conn.Receive()
		switch {
		case err != nil:
			return err
		case kind == kindPing && !s.Voter.ProvenWithin(patience):
			return errOutOfTouch
		case kind == kindPing && s.isHolderGone():
			return errUserGone
		case kind == kindPing:
			position, err := decode[uint64](body)
			if err != nil {
				return err
			}
			s.shown.Store(position)
		case kind == kindStuck:
			parallel.Wake(s.stuck)
		case kind == kindCancel:
			cancel(errCalledOff)
			return nil
		default:
			select {
			case s.frames <- frame{kind, body, wanted}:
			case <-ctx.Done():
			}
		}
	}
}

func (s *stay) isHolderGone() bool {
	rights := s.holder.Load()
	return rights != nil && (*rights)().Role == access.None
}

func (s *stay) obey(ctx context.Context) error {
	// A follower can use a turn only once it shows the position of that turn. If it lags, the others must not wait.
	var due <-chan time.Time
	var last reply
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-due:
			if reflog.Position(s.shown.Load()) < last.Position {
				s.lapsed = s.lapsed || s.guest.Keeps(repo.Changes)
				s.guest.End(repo.Changes)
			}
		case <-s.stuck:
			s.guest.End(repo.Changes)
		case f := <-s.frames:
			r, err := s.handle(ctx, f)
			if !s.guest.Keeps(repo.Locks) {
				s.holder.Store(nil)
			}
			if cause := context.Cause(f.wanted); cause != nil && !errors.Is(cause, errCalledOff) {
				return err // the line is ending, and a refusal for that would keep the follower from trying another voter
			}
			if err == nil && r != nil {
				r.Position = s.Head().Position
				last, due, err = *r, time.After(patience), peer.SendValue(s.conn, kindReply, r)
			}
			if err != nil {
				return err
			}
		}
	}
}

// handle returns nil if the frame needs no reply. An error ends the line.
func (s *stay) handle(ctx context.Context, f frame) (*reply, error) {
	switch f.kind {
	case kindEnd:
		subject, err := decode[repo.Subject](f.body)
		if subject == repo.Shipped {
			s.dropCargo()
			return nil, err
		}
		s.guest.End(subject)
		s.lapsed = false
		return nil, err
	case kindFence:
		upTo, err := decode[reflog.Ticket](f.body)
		if err != nil {
			return nil, err
		}
		upTo.Voter = s.conn.Peer.Name
		return &reply{Refusal: refusalOf(s.Voter.FenceOrigin(f.wanted, upTo))}, nil
	case kindRequest:
		asked, err := decode[request](f.body)
		if err != nil {
			return nil, err
		}
		return s.handleRequest(f.wanted, asked, &unloading{stay: s, line: ctx, patience: patience})
	}
	return nil, s.conn.Unexpected(f.kind)
}

func (s *stay) handleRequest(ctx context.Context, asked request, cargo *unloading) (*reply, error) {
	if asked.Subject == repo.Locks && !s.guest.Keeps(repo.Locks) && s.Voter.Coordinates() != nil {
		return &reply{Misdirected: true}, cargo.skip()
	}
	if !asked.Resumes {
		s.dropCargo()
	}
	body, err := s.answer(ctx, asked, cargo)
	if _, raced := errors.AsType[*reflog.ConflictError](err); raced && s.lapsed { // each further try would end alike
		err = fmt.Errorf("%w: %s lags too far to take its turn on a busy branch", repo.ErrStale, s.conn.Peer.Name)
	}
	s.lapsed = false
	if !cargo.isWhole || s.stagedBytes < keptBytes || s.stagedBytes > s.MaxBytes {
		s.dropCargo()
	}
	return &reply{Body: body, Refusal: refusalOf(err), Keeps: s.guest.Keeps(asked.Subject), KeepsCargo: s.stage != nil}, cargo.skip()
}

func (s *stay) answer(ctx context.Context, asked request, cargo *unloading) ([]byte, error) {
	lags := asked.Mark.Position < s.heads.overdue(s.Head().Position)
	view, err := s.catchUp(ctx, asked.Mark.Position)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	if view.Head().Epoch != asked.Mark.Epoch {
		return nil, fmt.Errorf("%w: %s has yet to hear of a promotion", repo.ErrStale, s.conn.Peer.Name)
	}
	current, err := s.Users.Login(asked.User, asked.Password)
	if errors.Is(err, access.ErrBusy) {
		return nil, unavailable(err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: the primaries have no user '%s' with this password", access.ErrDenied, asked.User)
	}
	leave, err := s.usage.Connect(current(), s.MaxConnections)
	if err != nil {
		return nil, err
	}
	defer leave()
	if s.stage == nil {
		if s.stage, err = s.Voter.NewStage(); err != nil {
			return nil, err
		}
	}
	if err := cargo.into(ctx, s.stage, chunk.Either(view, s.stage)); err != nil {
		return nil, err
	}
	s.stagedBytes, s.largestCargo = s.stagedBytes+cargo.size, max(s.largestCargo, cargo.size)
	rights := current()
	if rights.Limits.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, rights.Limits.Timeout)
		defer cancel()
	}
	if asked.Subject == repo.Locks {
		s.holder.Store(&current)
	}
	asked.Origin.Voter = s.conn.Peer.Name
	return s.guest.Answer(ctx, access.Errand{
		Subject: asked.Subject, Body: asked.Body, Rights: rights, Origin: asked.Origin, Lags: lags,
		Stage: s.stage, Size: s.largestCargo,
	})
}

// catchUp has a limit of its own, since listen cannot hang up while cargo waits to be read.
func (s *stay) catchUp(ctx context.Context, followers reflog.Position) (repo.View, error) {
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	view, err := s.Voter.Sequencer().Applied(waiting, followers)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), unavailable(fmt.Errorf("the primary is behind %s", s.conn.Peer.Name)))
	}
	return view, nil
}

// unloading takes the frames that follow a request.
type unloading struct {
	*stay
	line context.Context
	// size counts the bytes of the chunks so far.
	size int64
	// patience is how much longer a turn may wait for frames.
	patience time.Duration
	// isWhole says that all chunks are in the stage.
	isWhole bool
	// ended is set by the last frame, or with broken.
	ended  bool
	broken error
}

// next returns false after the last bundle.
func (u *unloading) next() (part []byte, more bool) {
	if u.ended {
		return nil, false
	}
	began, late := time.Now(), time.NewTimer(u.patience)
	defer late.Stop()
	for u.broken == nil && !u.ended {
		select {
		case f := <-u.frames:
			if u.patience -= time.Since(began); f.kind == kindCargo {
				return f.body, true
			} else if u.ended = true; f.kind != kindGo {
				u.broken = u.conn.Unexpected(f.kind)
			}
		case <-late.C: // the write may yet land, or else find its chunks here at the next try
			u.guest.End(repo.Changes)
		case <-u.line.Done():
			u.broken = u.line.Err()
		}
	}
	u.ended = true
	return nil, false
}

func (u *unloading) into(ctx context.Context, stage repo.Stage, old chunk.Getter) error {
	for part, more := u.next(); more; part, more = u.next() {
		if err := u.unpack(ctx, part, stage, old); err != nil {
			return err
		}
	}
	u.isWhole = u.broken == nil
	return u.broken
}

// unpack leaves out the chunks that are edits of collected ones. The guest finds them missing, and can tell why.
func (u *unloading) unpack(ctx context.Context, part []byte, stage repo.Stage, old chunk.Getter) error {
	release, err := memory.Reserve(min(int64(len(part))*unpackedShare, maxUnpacked))
	if err != nil {
		return err
	}
	defer release()
	contents, err := bundle.Unpack(ctx, u.Format, old, part)
	if err != nil && !chunk.IsMissing(err) {
		return err
	}
	for _, c := range contents.Chunks {
		if u.size += int64(len(c.Data)); u.size > u.MaxBytes {
			return fmt.Errorf("%w: the primary's limit is %d bytes of chunks", repo.ErrTooLarge, u.MaxBytes)
		}
		if err := stage.PutChunk(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

// skip passes over what a refused request has left.
func (u *unloading) skip() error {
	for !u.ended {
		u.next()
	}
	return u.broken
}
