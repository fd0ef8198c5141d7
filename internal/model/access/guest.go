package access

import (
	"context"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Guest is a repo.Visit as the voter has it, for one goroutine at a time.
type Guest interface {
	Answer(ctx context.Context, e Errand) (body []byte, _ error)
	// Keeps reports whether the guest has something that End would let go of.
	Keeps(repo.Subject) bool
	End(repo.Subject)
}

// Errand is a repo.Errand whose user the voter has logged in. Nothing else of it is checked.
type Errand struct {
	Subject repo.Subject
	Body    []byte
	Rights  *Rights
	// Origin names the follower. It must go into the Fencing of a write.
	Origin reflog.Ticket
	// Lags says that the follower is too far behind to use a turn.
	Lags bool
	// Stage has the cargo, whose chunks have Size bytes.
	Stage repo.Stage
	Size  int64
}
