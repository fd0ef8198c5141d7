package store

import (
	"encoding/binary"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

const noteFloor = "promotion.floor"

// NoteFloor records how high the cluster's floor has been, for a promotion. The start of the log does not show that, since an
// archive prunes later than the cluster, and a new node has yet to fill its log in. It does not wait for the disk, since it
// comes before the work that frees room.
func (s *Store) NoteFloor(floor reflog.Position) error {
	if noted, isNoted := s.NotedFloor(); isNoted && floor <= noted {
		return nil
	}
	_, err := s.tryApply(Batch{Notes: map[string][]byte{noteFloor: binary.AppendUvarint(nil, uint64(floor))}}, nil) // notes wait for no opening
	return err
}

// NotedFloor is the highest that NoteFloor was given.
func (s *Store) NotedFloor() (_ reflog.Position, isNoted bool) {
	floor, size := binary.Uvarint(s.Note(noteFloor))
	return reflog.Position(floor), size > 0
}
