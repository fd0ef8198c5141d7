package ingest

import (
	"encoding/json"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

const stampVersion = 1

// FollowerHeader is sent with the calls of a mirror that follows its source, and by no Dolt client.
const FollowerHeader = "relaychain-follows"

// Stamp says where and when a node made a root for Dolt clients. It gives each position a root of its own: without it,
// creating and deleting a branch would bring an earlier root back. It trails the root's chunk, unseen by Dolt.
type Stamp struct {
	Version  int    `json:"version"`
	Database string `json:"database"`
	reflog.Mark
	// Earlier and Setbacks are those of reflog.Head. Earlier releases left them out.
	Earlier  []reflog.Epoch  `json:"earlier,omitempty"`
	Setbacks reflog.Setbacks `json:"setbacks,omitempty"`
	// Cluster is empty in the roots of earlier releases.
	Cluster string `json:"cluster,omitempty"`
	// Origins is the database's property of that name.
	Origins string `json:"origins,omitempty"`
	// Grants is a digest of the reader's grants, if they may hide some of the database's refs.
	Grants string `json:"grants,omitempty"`
}

// Attach returns a root's chunk with the stamp.
func (s Stamp) Attach(root []byte) ([]byte, error) {
	s.Version = stampVersion
	text, err := json.Marshal(s)
	return serial.WithTrailer(root, text), err
}

// StampOf reads the stamp of a root's chunk. A root that Dolt made has none.
func StampOf(root []byte) (_ Stamp, found bool) {
	var s Stamp
	if json.Unmarshal(serial.Trailer(root), &s) != nil || s.Version != stampVersion {
		return Stamp{}, false
	}
	return s, true
}
