package repo

import (
	"crypto/rand"
	"crypto/sha256"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Program is a digest of a client's user, host and process.
type Program [sha256.Size]byte

// requestNonce is the length of the random part of a request's ID. The rest is a check of that and the program.
const requestNonce = 12

// NewRequest returns an ID by which the program's write can be found in the log, on any node.
func (p Program) NewRequest() (id reflog.RequestID) {
	_, _ = rand.Read(id[:requestNonce]) // it never fails
	return p.complete(id)
}

// Made reports whether an ID is from NewRequest. It is true of one in 2^32 others.
func (p Program) Made(id reflog.RequestID) bool { return p.complete(id) == id }

func (p Program) complete(id reflog.RequestID) reflog.RequestID {
	check := sha256.Sum256(append(p[:], id[:requestNonce]...))
	copy(id[requestNonce:], check[:])
	return id
}
