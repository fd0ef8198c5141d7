package transfer

import (
	"encoding/binary"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// QueueRecord queues a frame of the entry's length(4), the entry and its bundle: the bytes that the primary made.
func QueueRecord(conn *peer.Conn, kind peer.Kind, record store.Record) error {
	entry := record.Entry.Bytes()
	return conn.Queue(kind, binary.LittleEndian.AppendUint32(nil, uint32(len(entry))), entry, record.Bundle)
}

// DecodeRecord reads the body of a frame that QueueRecord made. The record shares body's memory.
func DecodeRecord(body []byte) (store.Record, error) {
	if len(body) < 4 || uint64(binary.LittleEndian.Uint32(body)) > uint64(len(body)-4) {
		return store.Record{}, fmt.Errorf("decode record: %w", codec.ErrMalformed)
	}
	end := 4 + int(binary.LittleEndian.Uint32(body))
	entry, err := reflog.Decode(body[4:end:end])
	return store.Record{Entry: entry, Bundle: body[end:]}, err
}
