package engine

import (
	"cmp"
	"fmt"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// programName is all that tells one client's process from another. Containers behind one balancer can share it.
type programName struct{ user, host, process string }

func (c Client) programName() programName {
	return programName{c.User, hostOf(c.Address), cmp.Or(c.Process, fmt.Sprint("only connection ", c.ID))}
}

// program is what the open sessions of one name have in common.
type program struct {
	sessions int
	// queried is the newest position at which any of them, closed since or not, had a query answered.
	queried atomic.Uint64
}

func (p *program) noteQuery(at reflog.Position) {
	for old := p.queried.Load(); old < uint64(at) && !p.queried.CompareAndSwap(old, uint64(at)); {
		old = p.queried.Load()
	}
}

func (p *program) lastQuery() reflog.Position { return reflog.Position(p.queried.Load()) }

// programs has those with an open session. The engine's lock guards it.
type programs map[programName]*program

func (all programs) enter(name programName) *program {
	if all[name] == nil {
		all[name] = new(program)
	}
	all[name].sessions++
	return all[name]
}

func (all programs) leave(name programName) {
	if all[name].sessions--; all[name].sessions == 0 {
		delete(all, name)
	}
}
