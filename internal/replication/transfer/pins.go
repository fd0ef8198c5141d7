package transfer

import (
	"sync"

	"github.com/relaychain/relaychain/internal/store"
)

// pin names the view of a snapshot in progress, so that its chunks can be fetched whatever is collected meanwhile.
type pin uint64

type pins struct {
	mu    sync.Mutex
	last  pin
	views map[pin]*pinned
}

type pinned struct {
	view      *store.View
	borrowers sync.WaitGroup
}

// hold lends view out until drop is called, which waits for the borrowers.
func (p *pins) hold(view *store.View) (id pin, drop func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.views == nil {
		p.views = map[pin]*pinned{}
	}
	p.last++
	id, held := p.last, &pinned{view: view}
	p.views[id] = held
	return id, func() {
		p.mu.Lock()
		delete(p.views, id)
		p.mu.Unlock()
		held.borrowers.Wait()
	}
}

// borrow returns the view that id names or, if there is none, the present one.
func (p *pins) borrow(id pin, st *store.Store) (view *store.View, release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if held := p.views[id]; held != nil {
		held.borrowers.Add(1)
		return held.view, held.borrowers.Done
	}
	view = st.View()
	return view, view.Release
}
