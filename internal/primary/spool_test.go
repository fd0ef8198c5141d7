package primary

import (
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/room"
)

// smallDisk holds as many bytes as its capacity.
type smallDisk []byte

func (d *smallDisk) Append(data []byte, _ bool) error {
	if len(*d)+len(data) > cap(*d) {
		return syscall.ENOSPC
	}
	*d = append(*d, data...)
	return nil
}

func (d *smallDisk) Read(p []byte, at int64) error {
	copy(p, (*d)[at:])
	return nil
}

func (*smallDisk) Close() {}

func TestASpoolIsBoundedAndRefusesDamage(t *testing.T) {
	disk := make(smallDisk, 0, 10)
	s := &spool{bytes: &disk, waiting: make(chan spooled, 1)}
	require.NoError(t, s.put([]byte("a batch")))
	require.ErrorContains(t, s.put([]byte("b")), "at its limit")

	disk[0] = 'A'
	_, err := s.take()
	require.ErrorContains(t, err, "fails its checksum")

	require.ErrorIs(t, s.put([]byte("a third")), syscall.ENOSPC)
	require.Empty(t, s.waiting)
}

func TestASpoolIsAppliedOnlyAsFarAsThereIsRoom(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newRig(t, 1, nil).nodes[0]
		n.stop()
		a, at := n.applier, n.machine.Checkpoint()
		a.rooms = room.NewWatch(n.voter.Name) // which allows nothing yet

		const idSize = 16
		write := append(make([]byte, idSize), (&command.Write{Proposal: &reflog.Proposal{Database: database}, Bundle: []byte("chunks")}).Encode()...)
		batch, err := (&consensus.Message{Group: at.Group, Raft: &pb.Message{
			Type: new(pb.MsgApp), Term: &at.Applied.Term, Index: &at.Applied.Index,
			Entries: []*pb.Entry{{Term: &at.Applied.Term, Index: new(at.Applied.Index + 1), Data: write}},
		}}).Append(nil)
		require.NoError(t, err)
		disk := make(smallDisk, 0, len(batch))
		s := &spool{bytes: &disk, waiting: make(chan spooled, 1)}
		require.NoError(t, s.put(batch))

		require.ErrorIs(t, a.applySpool(t.Context(), s), syscall.ENOSPC)
		require.Equal(t, at, n.machine.Checkpoint())
	})
}
