package follower

import (
	"sync"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// pins counts the positions whose chunks this node may yet ask its upstreams for.
type pins struct {
	mu      sync.Mutex
	holders map[reflog.Position]int
}

func (p *pins) hold(position reflog.Position) (release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.holders == nil {
		p.holders = map[reflog.Position]int{}
	}
	p.holders[position]++
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.holders[position]--
		if p.holders[position] == 0 {
			delete(p.holders, position)
		}
	}
}

// lowest returns the lowest pinned position, if that is below limit.
func (p *pins) lowest(limit reflog.Position) reflog.Position {
	p.mu.Lock()
	defer p.mu.Unlock()
	for position := range p.holders {
		limit = min(limit, position)
	}
	return limit
}
