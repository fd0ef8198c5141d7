package primary

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// While a voter takes a snapshot, the group may write more Raft log than anyone keeps. So the source also sends it the
// entries that it applies meanwhile, and the voter spools them to its own disk and applies them after the snapshot.
// They come in whole batches only: what is less than a batch is still in the source's log, and Raft sends that.
var spoolService = peer.Service{Name: "relaychain.spool.1", Servers: peer.Voters, Callers: peer.Voters}

const (
	// kindWaiting says that no batch is full yet. The first one also says that no later entry will be left out.
	kindWaiting peer.Kind = iota + 1
	kindBatch             // a consensus.Message
)

const (
	// The Raft log that a voter keeps is batchesPerLog batches. One that is at most handOverBatches behind leaves the rest to Raft.
	batchesPerLog   = 8
	handOverBatches = 2
	// A spool that has this much waiting takes no more. Its voter then needs another snapshot, of what changed since.
	maxSpoolBytes   = 4 << 30
	maxSpoolBatches = 4096
	spoolPoll       = 20 * time.Millisecond
)

func (g *Group) serveSpool(ctx context.Context, conn *peer.Conn) error {
	var after uint64
	g.tell(func() { after = g.core.Status().Applied.Index; g.spooling++ })
	defer g.tell(func() { g.spooling-- })
	for conn.Send(kindWaiting) == nil && sleep(ctx, spoolPoll) {
		for {
			var batch consensus.Message
			err := errStopping
			if g.tell(func() { batch, err = g.core.Excerpt(after, g.opts.RaftLogBytes/batchesPerLog) }); err != nil {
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

// spool is a queue of batches, each in a file of its own. Nothing in it is synced, or used after a restart.
type spool struct {
	disk    vfs.FS
	dir     string
	waiting chan spooled
	bytes   atomic.Int64
}

type spooled struct {
	path     string
	size     int64
	checksum uint64
}

func (g *Group) spoolDir() string { return g.opts.FS.PathJoin(g.opts.Dir, "raft.spool") }

// catchUp takes a snapshot from a voter, and then applies what that one has applied since.
// Whatever it returns, the machine's checkpoint is durable unless ctx has ended.
func (g *Group) catchUp(ctx context.Context, from string) error {
	conn, err := g.dial(ctx, from, spoolService)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.Limit = peer.MaxFrame
	if _, _, err := conn.Receive(); err != nil {
		return fmt.Errorf("copy from %s: %w", from, err)
	}
	s := &spool{disk: g.opts.FS, dir: g.spoolDir(), waiting: make(chan spooled, maxSpoolBatches)}
	filled := make(chan struct{})
	go func() {
		defer close(filled)
		if err := s.fill(conn, g.spareBytes); !errors.Is(err, net.ErrClosed) {
			g.complain("no longer spooling the Raft log; this voter may need another snapshot", err)
		}
		conn.Close()
	}()
	defer func() {
		conn.Close()
		<-filled
		_ = s.disk.RemoveAll(s.dir) // or else the next start does
	}()
	if err := g.takeSnapshot(ctx, from, 0); err != nil {
		return err
	}
	for {
		err := g.applySpool(ctx, s)
		// The core takes the checkpoint for durable, and acknowledges it.
		for g.failed(troubleApply, status.Disk, g.store.Sync(ctx)) {
			if !sleep(ctx, retryInterval) {
				return ctx.Err()
			}
		}
		if err != nil || len(s.waiting) <= handOverBatches {
			return err
		}
	}
}

func (g *Group) applySpool(ctx context.Context, s *spool) error {
	for len(s.waiting) > 0 {
		batch, err := s.take()
		if err != nil {
			return err
		}
		for _, e := range batch.Raft.GetEntries() {
			at := g.machine.checkpoint
			if e.GetIndex() <= at.Applied.Index {
				continue
			}
			if batch.Group != at.Group || e.GetIndex() != at.Applied.Index+1 {
				return fmt.Errorf("spooled Raft entry %d does not follow the snapshot", e.GetIndex())
			}
			if _, _, err := g.applyEntry(ctx, consensus.Decode(e)); err != nil {
				return err
			}
		}
	}
	return nil
}

// fill returns why no more batches will be added.
func (s *spool) fill(conn *peer.Conn, spareBytes func() int64) (err error) {
	if err := s.disk.MkdirAll(s.dir, 0o750); err != nil {
		return err
	}
	var kind peer.Kind
	var body []byte
	for number := 0; err == nil; number++ {
		if kind, body, err = conn.ReceiveInto(body); err == nil && kind == kindBatch {
			if spareBytes() < copiesOnDisk*s.bytes.Load() {
				return errors.New("the disk has no room for more")
			}
			err = s.put(s.disk.PathJoin(s.dir, strconv.Itoa(number)), body)
		}
	}
	return err
}

func (s *spool) put(path string, body []byte) error {
	batch := spooled{path: path, size: int64(len(body)), checksum: xxh3.Hash(body)}
	if s.bytes.Add(batch.size) > maxSpoolBytes || len(s.waiting) == cap(s.waiting) {
		return fmt.Errorf("the spool is at its limit of %d bytes or %d batches", int64(maxSpoolBytes), maxSpoolBatches)
	}
	file, err := s.disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(body)
	if err = errors.Join(err, file.Close()); err == nil {
		s.waiting <- batch
	}
	return err
}

func (s *spool) take() (consensus.Message, error) {
	batch := <-s.waiting
	defer s.bytes.Add(-batch.size)
	file, err := s.disk.Open(batch.path)
	if err != nil {
		return consensus.Message{}, err
	}
	body := make([]byte, batch.size)
	_, err = io.ReadFull(file, body)
	if err = errors.Join(err, file.Close(), s.disk.Remove(batch.path)); err != nil {
		return consensus.Message{}, err
	}
	if xxh3.Hash(body) != batch.checksum {
		return consensus.Message{}, fmt.Errorf("%s fails its checksum", batch.path)
	}
	return consensus.ParseMessage(body)
}
