package machine

import (
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// maxOrigins bounds Origins, as followers come and go. One that is dropped has its next write refused, and then begins
// a new run.
const maxOrigins = 2048

// Origins has one run for each follower that takes writes, the latest last. Each is given as its last void ticket. It is
// never changed in place.
type Origins []reflog.Ticket

// after returns what the order command.Order.FenceOrigin leaves.
func (o Origins) after(upTo reflog.Ticket) (_ Origins, changed bool) {
	if upTo.Number != 0 && o.check(upTo) != nil {
		return o, false
	}
	o = slices.DeleteFunc(slices.Clone(o), func(void reflog.Ticket) bool { return void.Voter == upTo.Voter })
	return append(o[max(len(o)+1-maxOrigins, 0):], upTo), true
}

// check refuses a void ticket.
func (o Origins) check(t reflog.Ticket) error {
	if slices.ContainsFunc(o, func(void reflog.Ticket) bool {
		return void.Run == t.Run && void.Voter == t.Voter && void.Number < t.Number
	}) {
		return nil
	}
	return fmt.Errorf("%w: %w", repo.ErrUnavailable, reflog.ErrVoidOrigin)
}
