package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func FuzzParseMessage(f *testing.F) {
	command := Command{ID: ID{Run: 1, Seq: 2}, Data: []byte("data")}
	for _, m := range []Message{
		{ReadAnswer: &ReadAnswer{Round: 1}},
		{Probe: 1}, {Answer: &Answer{Voters: []string{"a"}}}, {Proposal: &Proposal{Command: command}},
		{
			Raft: &pb.Message{
				Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{Index: new(uint64(1)), Data: command.encode()}},
			},
		},
	} {
		data, err := m.Append(nil)
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := ParseMessage(data)
		if err != nil {
			return
		}
		data, err = m.Append(nil)
		require.NoError(t, err)
		again, err := ParseMessage(data)
		require.NoError(t, err)
		require.Len(t, again.Uncommitted(), len(m.Uncommitted()))
	})
}
