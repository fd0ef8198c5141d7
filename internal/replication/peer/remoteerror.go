package peer

import (
	"encoding/binary"
	"errors"
	"slices"
)

// RemoteError is the error with which a peer's handler ended.
type RemoteError struct {
	// Message is only shown.
	Node, Message string
	// wrapped are those of the service's Refusals that the peer's error had.
	wrapped []error
}

func (e *RemoteError) Error() string { return e.Node + ": " + e.Message }

// Is finds the service's Refusals that the peer wrapped.
func (e *RemoteError) Is(target error) bool { return slices.Contains(e.wrapped, target) }

// codedMark begins the frame of a service's error. A uvarint follows, with a bit for each of the Refusals, and then the
// message. The refusal of an offer is only a message, since nodes of every version must be able to show it.
const codedMark = 0

func encodeError(err error, refusals []error) []byte {
	var codes uint64
	for i, refusal := range refusals {
		if errors.Is(err, refusal) {
			codes |= 1 << i
		}
	}
	return append(binary.AppendUvarint([]byte{codedMark}, codes), err.Error()...)
}

func decodeError(node string, body []byte, refusals []error) *RemoteError {
	var codes uint64
	if len(body) > 0 && body[0] == codedMark {
		var size int
		codes, size = binary.Uvarint(body[1:]) // a malformed one is zero
		body = body[1+max(size, 0):]
	}
	e := &RemoteError{Node: node, Message: string(body)}
	for i, refusal := range refusals {
		if codes&(1<<i) != 0 {
			e.wrapped = append(e.wrapped, refusal)
		}
	}
	return e
}
