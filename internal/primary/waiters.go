package primary

import (
	"sync"

	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// maxWaiters bounds the commands that are under way from one voter.
const maxWaiters = 16384

// waiters wait for the outcomes of this voter's commands. No other lock is taken under its own.
type waiters struct {
	mu   sync.Mutex
	byID map[consensus.ID]chan<- outcome
}

// add fails if there are too many. result must have room for one outcome.
func (ws *waiters) add(id consensus.ID, result chan<- outcome) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if len(ws.byID) >= maxWaiters {
		return false
	}
	ws.byID[id] = result
	return true
}

// settle gives a command its outcome, unless it has one.
func (ws *waiters) settle(id consensus.ID, o outcome) {
	ws.mu.Lock()
	result := ws.byID[id]
	delete(ws.byID, id)
	ws.mu.Unlock()
	if result != nil {
		result <- o
	}
}
