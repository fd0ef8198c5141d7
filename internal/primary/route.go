package primary

import (
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// maxAnnounced keeps routes small. Shipments past it are pushed all the same.
const maxAnnounced = 32

// bulletin is what the leader last told the other voters to add to their routes.
type bulletin struct {
	protocol.NameConflicts
	Distributors []protocol.Distributor `cbor:"Feeders"`
	// Absences are for the next leader.
	Absences []roster.Absence `cbor:",omitempty"`
	// Taken is how far most relays have the data. See roster.Brake.
	Taken reflog.Position `cbor:",omitempty"`
	// Hearing says that the leader has just started, and still waits for followers' reports.
	Hearing bool `cbor:",omitempty"`
	// Missing has the witnesses that it may be waiting for.
	Missing []string `cbor:",omitempty"`
	at      time.Time
}

// routing has the route that flows down to followers. It has a path only while the voter is current.
type routing struct {
	// mu is taken before the core's lock, so that no route is made from an older standing than the one before it.
	mu       sync.Mutex
	bulletin bulletin
	// announced is never changed in place.
	announced []bundle.Notice
	// announcers counts the calls of announce for each shipment.
	announcers map[uint64]int
	route      protocol.Route
	changed    parallel.Signal
}

func (r *routing) news() (bulletin, []bundle.Notice) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bulletin, r.announced
}

// taken is zero unless a leader has lately said it.
func (r *routing) taken() reflog.Position {
	if news, _ := r.news(); time.Since(news.at) < protocol.Silence {
		return news.Taken
	}
	return 0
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
	route := protocol.Route{Writers: g.settings.Load().Writers, Rules: g.roster().Rules}
	route.Distributors = r.bulletin.Distributors
	// The reports and joins of followers take no detour.
	if s := g.standing(); s.current && !s.isCutFrom(s.Leader) {
		route.Path, route.Announced = []string{g.name}, r.announced
	}
	if oldest := g.store.Oldest(); oldest > route.Rules.Floor && uint64(oldest) == g.historyEnd.Load() {
		route.Lost = oldest
	}
	if time.Since(r.bulletin.at) < protocol.Silence {
		route.NameConflicts = r.bulletin.NameConflicts
	}
	sameShipment := func(a, b bundle.Notice) bool { return a.ID == b.ID }
	if len(route.Path) != len(old.Path) || route.Writers != old.Writers || route.Lost != old.Lost ||
		route.Rules.Newer(old.Rules) || old.Rules.Newer(route.Rules) ||
		!route.NameConflicts.Equal(old.NameConflicts) || !slices.Equal(route.Distributors, old.Distributors) ||
		!slices.EqualFunc(route.Announced, old.Announced, sameShipment) {
		r.route = route
		r.changed.Raise()
	}
}

func (g *Group) takeBulletin(news bulletin) {
	news.at = time.Now()
	g.reroute(func(r *routing) { r.bulletin = news })
}

// announce lists a shipment in the route, so that followers keep it until its entry comes. It stays until every call for it
// has been retracted.
func (g *Group) announce(notice bundle.Notice) (retract func()) {
	g.reroute(func(r *routing) {
		if r.announcers[notice.ID]++; r.announcers[notice.ID] == 1 && len(r.announced) < maxAnnounced {
			r.announced = append(slices.Clip(r.announced), notice)
		}
	})
	return sync.OnceFunc(func() {
		g.reroute(func(r *routing) {
			if r.announcers[notice.ID]--; r.announcers[notice.ID] == 0 {
				delete(r.announcers, notice.ID)
				r.announced = slices.DeleteFunc(slices.Clone(r.announced), func(n bundle.Notice) bool { return n.ID == notice.ID })
			}
		})
	})
}
