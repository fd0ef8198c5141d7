package primary

import (
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// host is the Group as its core sees it. Every method is called with mu held.
type host struct{ g *Group }

func (h host) Send(to string, m consensus.Message) {
	h.g.post(linkKey{name: to, bulky: m.Bulky()}, frame{kind: kindMessage, message: m})
}

func (h host) Write(r consensus.Record)                  { h.g.writes <- r }
func (h host) Apply(entries []consensus.Committed)       { h.g.jobs <- job{entries: entries} }
func (h host) Copy(from string)                          { h.g.jobs <- job{copyFrom: from} }
func (h host) Fetch(from string, c consensus.Command)    { h.g.fetchForCore(from, c) }
func (h host) Confirm(round uint64)                      { h.g.confirm(round) }
func (h host) Secure(c consensus.Command) (func(), bool) { return h.g.tickets.secure(h.g.life, c) }

func (h host) Fail(id consensus.ID, err error) {
	if errors.Is(err, consensus.ErrOutcomeLost) {
		err = fmt.Errorf("%w: %w", repo.ErrUnknownOutcome, err)
	}
	h.g.settle(id, outcome{err: err})
}
