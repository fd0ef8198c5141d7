package bulk

import (
	"sync"

	"github.com/relaychain/relaychain/internal/replication/peer"
)

var longSegments = sync.Pool{New: func() any { return new([maxUnpaced]byte) }}

// outlet sends the segments of one lane, in order. One core can encrypt and write only some 600 MB/s, so long segments,
// which only a quick link has, go from a goroutine of their own while the sender turns to the next lane.
type outlet struct {
	writing sync.WaitGroup
}

// send calls failed if the lane breaks, perhaps only after it has returned.
func (o *outlet) send(conn *peer.Conn, failed func(), kind peer.Kind, parts [][]byte, mayDefer bool) error {
	o.writing.Wait()
	if !mayDefer || totalSize(parts) <= maxSegment {
		err := conn.Send(kind, parts...)
		if err != nil {
			failed()
		}
		return err
	}
	buffer := longSegments.Get().(*[maxUnpaced]byte)
	segment := buffer[:0]
	for _, part := range parts {
		segment = append(segment, part...)
	}
	o.writing.Go(func() {
		defer longSegments.Put(buffer)
		if conn.Send(kind, segment) != nil {
			failed()
		}
	})
	return nil
}

func totalSize(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}
