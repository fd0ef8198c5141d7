package vcs

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql"
)

// A draft catches up until a round takes less than quickRound, or for maxRounds.
const (
	quickRound = 10 * time.Millisecond
	maxRounds  = 8
)

// catchUp does the slow work before the turn, while others write. Each round replays what they did during the one
// before, and sends its new chunks ahead. ownBytes is what the draft wrote by itself.
func (t lander) catchUp(ctx *sql.Context, c *Checkout, d *draft, ownBytes int64) error {
	if len(t.turns) > 0 {
		return nil
	}
	chase := pursuit{allowance: max(ownBytes, maxQueuedBytes)}
	for range maxRounds {
		began, before := time.Now(), d.stage.size()
		p, err := t.propose(ctx, c, d, 0)
		if err != nil || !chase.goesOnAfter(d.stage.size()-before) {
			return err
		}
		if err := sendAhead(ctx, t.Tx, p); err != nil || time.Since(began) < quickRound {
			return err
		}
	}
	return nil
}

// pursuit judges whether a draft gains on its branch. It never does if the others touch most of its chunks during one round,
// as they do where both scatter their edits over the same indexes. It goes by bytes, since times say little on busy cores.
type pursuit struct {
	// allowance is how many more bytes its replays may write whether they gain or not.
	allowance int64
	rounds    int
	lastBytes int64
}

// goesOnAfter takes the bytes that a round's replay wrote. The first round always goes on, to send the draft's own chunks.
func (p *pursuit) goesOnAfter(bytes int64) bool {
	gains := p.rounds == 0 || bytes <= p.lastBytes/4*3
	p.allowance, p.rounds, p.lastBytes = p.allowance-bytes, p.rounds+1, bytes
	return gains || p.allowance > 0
}
