package primary

import (
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// maxAnnounced keeps routes small. Shipments past it are pushed all the same.
const maxAnnounced = 32

// bulletin is what the leader last told the other voters to add to their routes.
type bulletin struct {
	protocol.Claims
	Feeders []protocol.Feeder
	// Absences are for the next leader.
	Absences []roster.Absence `cbor:",omitempty"`
	at       time.Time
}

// routing has the route that flows down to followers. It has a path only while the voter is current.
type routing struct {
	// mu is taken before the core's lock, so that no route is made from an older standing than the one before it.
	mu       sync.Mutex
	bulletin bulletin
	// stagings is never changed in place.
	stagings []bundle.Notice
	route    protocol.Route
	changed  parallel.Signal
}

func (r *routing) news() (bulletin, []bundle.Notice) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bulletin, r.stagings
}

// Route returns what flows down to followers, and a channel that is closed when that changes.
func (g *Group) Route() (protocol.Route, <-chan struct{}) {
	g.routing.mu.Lock()
	defer g.routing.mu.Unlock()
	return g.routing.route, g.routing.changed.Next()
}

// reroute makes any edits, and then brings the route into line with the voter's standing.
func (g *Group) reroute(edits ...func(*routing)) {
	r := &g.routing
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, edit := range edits {
		edit(r)
	}
	old := r.route
	route := protocol.Route{Writers: g.settings.Load().Writers, Rules: g.roster().Rules, Feeders: r.bulletin.Feeders}
	if g.standing().current {
		route.Path, route.Staging = []string{g.name}, r.stagings
	}
	if oldest := g.store.Oldest(); oldest > route.Rules.Floor && uint64(oldest) == g.historyEnd.Load() {
		route.Lost = oldest
	}
	if time.Since(r.bulletin.at) < protocol.Silence {
		route.Claims = r.bulletin.Claims
	}
	sameStaging := func(a, b bundle.Notice) bool { return a.ID == b.ID }
	if len(route.Path) != len(old.Path) || route.Writers != old.Writers || route.Lost != old.Lost ||
		route.Rules.Newer(old.Rules) || old.Rules.Newer(route.Rules) ||
		!route.Claims.Equal(old.Claims) || !slices.Equal(route.Feeders, old.Feeders) ||
		!slices.EqualFunc(route.Staging, old.Staging, sameStaging) {
		r.route = route
		r.changed.Raise()
	}
}

func (g *Group) takeBulletin(news bulletin) {
	news.at = time.Now()
	g.reroute(func(r *routing) { r.bulletin = news })
}

// announce lists a shipment in the route, so that followers keep it until its entry comes.
func (g *Group) announce(notice bundle.Notice) (retract func()) {
	g.reroute(func(r *routing) {
		if len(r.stagings) < maxAnnounced {
			r.stagings = append(slices.Clip(r.stagings), notice)
		}
	})
	return func() {
		g.reroute(func(r *routing) {
			r.stagings = slices.DeleteFunc(slices.Clone(r.stagings), func(n bundle.Notice) bool {
				return n.ID == notice.ID
			})
		})
	}
}
