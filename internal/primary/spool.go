package primary

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/room"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// While a voter takes a snapshot, the group may write more Raft log than anyone keeps. So the source also sends it the
// entries that it applies meanwhile, and the voter spools them to its own disk and applies them after the snapshot.
// They come in whole batches only: what is less than a batch is still in the source's log, and Raft sends that.
var spoolService = peer.Service{Name: "spool", Servers: peer.Voters, Callers: peer.Voters}

const (
	// kindWaiting says that no batch is full yet. The first one also says that no later entry will be left out.
	kindWaiting peer.Kind = iota + 1
	kindBatch             // a consensus.Message
)

const (
	// The Raft log that a voter keeps is batchesPerLog batches. One that is at most handOverBatches behind leaves the
	// rest to Raft.
	batchesPerLog   = 8
	handOverBatches = 2
	// A spool takes no more once this many batches wait, or the disk is short. Its voter then needs another snapshot.
	maxSpoolBatches = 4096
	spoolPoll       = 20 * time.Millisecond
)

func (rl *raftLog) serveSpool(ctx context.Context, conn *peer.Conn) error {
	rl.spooling.Add(1)
	defer rl.spooling.Add(-1)
	after := rl.seat.standing().Applied.Index
	for conn.Send(kindWaiting) == nil && parallel.Sleep(ctx, spoolPoll) {
		for {
			var batch consensus.Message
			err := errStopping
			rl.seat.tell(func(core *consensus.Core) { batch, err = core.Excerpt(after, rl.opts.RaftLogBytes/batchesPerLog) })
			if err != nil {
				return err
			}
			if batch.Raft == nil {
				break
			}
			body, err := batch.Append(nil)
			if err == nil {
				err = conn.Send(kindBatch, body)
			}
			if err != nil {
				return err
			}
			after += uint64(len(batch.Raft.Entries))
		}
	}
	return nil
}

// spool is a queue of batches on disk. Nothing in it is synced, or used after a restart.
type spool struct {
	bytes   spoolBytes
	size    int64
	waiting chan spooled
}

// spoolBytes is a *store.Spool.
type spoolBytes interface {
	Append(data []byte, hasRecords bool) error
	Read(p []byte, at int64) error
	Close()
}

type spooled struct {
	at, size int64
	checksum uint64
}

// catchUp takes a snapshot from a voter, and then applies what that one has applied since.
// Whatever it returns, the machine's checkpoint is durable unless ctx has ended.
func (a *applier) catchUp(ctx context.Context, from string) error {
	conn, err := a.links.dial(ctx, from, spoolService)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.Limit = peer.MaxFrame
	if _, _, err := conn.Receive(); err != nil {
		return fmt.Errorf("copy from %s: %w", from, err)
	}
	s := &spool{bytes: a.store.NewSpool(), waiting: make(chan spooled, maxSpoolBatches)}
	filled := make(chan struct{})
	go func() {
		defer close(filled)
		if err := s.fill(conn); !errors.Is(err, net.ErrClosed) {
			a.seat.complain("no longer spooling the Raft log; this voter may need another snapshot", err)
		}
		conn.Close()
	}()
	defer func() {
		conn.Close()
		<-filled
		s.bytes.Close()
	}()
	if err := a.takeSnapshot(ctx, from, from, 0); err != nil {
		return err
	}
	for {
		err := a.applySpool(ctx, s)
		// The core will acknowledge the checkpoint to the leader, so it must be durable first.
		if !a.seat.retryOnDisk(ctx, troubleApply, func() error { return a.store.Sync(ctx) }) {
			return ctx.Err()
		}
		if err != nil || len(s.waiting) <= handOverBatches {
			return err
		}
	}
}

func (a *applier) applySpool(ctx context.Context, s *spool) error {
	donors := &donors{supply: a.supply}
	for len(s.waiting) > 0 {
		batch, err := s.take()
		if err != nil {
			return err
		}
		for _, e := range batch.Raft.GetEntries() {
			at := a.machine.Checkpoint()
			if e.GetIndex() <= at.Applied.Index {
				continue
			}
			if batch.Group != at.Group || e.GetIndex() != at.Applied.Index+1 {
				return fmt.Errorf("spooled Raft entry %d does not follow the snapshot", e.GetIndex())
			}
			committed := consensus.Decode(e)
			for waits := 0; !a.hasRoomFor(committed); waits++ {
				if waits == waitsPerSnapshot || !parallel.Sleep(ctx, room.Interval) {
					return fmt.Errorf("%w for what was written during the snapshot", syscall.ENOSPC)
				}
			}
			if _, _, err := a.applyEntry(ctx, committed, donors); err != nil {
				return err
			}
		}
	}
	return nil
}

// fill returns why no more batches will be added.
func (s *spool) fill(conn *peer.Conn) (err error) {
	var kind peer.Kind
	var body []byte
	for err == nil {
		kind, body, err = conn.ReceiveInto(body)
		if err == nil && kind == kindBatch {
			err = s.put(body)
		}
	}
	return err
}

func (s *spool) put(body []byte) error {
	if len(s.waiting) == cap(s.waiting) {
		return fmt.Errorf("the spool is at its limit of %d batches", cap(s.waiting))
	}
	batch := spooled{at: s.size, size: int64(len(body)), checksum: xxh3.Hash(body)}
	if err := s.bytes.Append(body, false); err != nil {
		return err
	}
	s.size += batch.size
	s.waiting <- batch
	return nil
}

func (s *spool) take() (consensus.Message, error) {
	batch := <-s.waiting
	body := make([]byte, batch.size)
	if err := s.bytes.Read(body, batch.at); err != nil {
		return consensus.Message{}, err
	}
	if xxh3.Hash(body) != batch.checksum {
		return consensus.Message{}, errors.New("a spooled batch of the Raft log fails its checksum")
	}
	return consensus.ParseMessage(body)
}
