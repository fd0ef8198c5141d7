package consensus

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestPackedEntriesStayEqual(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	kinds := []*pb.EntryType{nil, new(pb.EntryNormal), new(pb.EntryConfChangeV2)}
	var s slab
	var given, packed []*pb.Entry
	for index := range uint64(3 * slabEntries) {
		e := &pb.Entry{Term: new(random.Uint64()), Index: &index, Type: kinds[random.IntN(len(kinds))]}
		e.Data = make([]byte, random.IntN(maxSlabData+100))
		_, _ = source.Read(e.Data)
		given, packed = append(given, e), append(packed, s.pack(e))
	}
	for i, e := range given {
		require.True(t, proto.Equal(e, packed[i]), "entry %d", i)
	}
}
