package primary

import (
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// maxAnnounced keeps routes small. Shipments past it are pushed all the same.
const maxAnnounced = 32

// bulletin is what the leader last told the other voters to add to their routes.
type bulletin struct {
	protocol.NameConflicts
	Distributors []protocol.Distributor `cbor:"Feeders"`
	// Absences and Departed are for the next leader.
	Absences []roster.Absence `cbor:",omitempty"`
	Departed time.Duration    `cbor:",omitempty"`
	// Taken is how far most relays have the data. See roster.Brake.
	Taken reflog.Position `cbor:",omitempty"`
	// Hearing says that the leader has just started, and still waits for followers' reports.
	Hearing bool `cbor:",omitempty"`
	// Missing has the witnesses that it may be waiting for.
	Missing   []string        `cbor:",omitempty"`
	RollCalls []repo.RollCall `cbor:",omitempty"`
	// Lag is the latest figure, for each voter's history.
	Lag *status.ClusterLag `cbor:",omitempty"`
	at  time.Time
}

// routing has the route that flows down to followers. It has a path only while the voter is current.
type routing struct {
	*surroundings
	seat    *seat
	history *history

	// mu is taken before the core's lock, so that no route is made from an older standing than the one before it.
	mu       sync.Mutex
	bulletin bulletin
	// announced is never changed in place.
	announced []bundle.Notice
	// announcers counts the calls of announce for each shipment.
	announcers map[uint64]int
	route      protocol.Route
	// changed is raised for each new route, and told for each bulletin.
	changed, told parallel.Signal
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
// Its OwnDelay changes unannounced, and travels with the next heartbeat.
func (g *Group) Route() (protocol.Route, <-chan struct{}) {
	route, changed := g.routing.current()
	route.OwnDelay = g.ownDelay.Delay()
	return route, changed
}

func (r *routing) current() (protocol.Route, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.route, r.changed.Next()
}

// reroute makes any edits, and then brings the route into line with the voter's standing.
func (r *routing) reroute(edits ...func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, edit := range edits {
		edit()
	}
	old := r.route
	route := protocol.Route{Writers: r.settings.Load().Writers, Rules: r.seat.roster().Rules}
	route.Distributors, route.Reclaims = r.bulletin.Distributors, r.history.seeksHistory()
	route.Seeking = route.Reclaims
	if keepers := r.history.uncopied.Load(); keepers != nil {
		route.Keepers = *keepers
	}
	// The joins of followers take no detour.
	if s := r.seat.standing(); s.current && !s.isCutFrom(s.Leader) {
		route.Path, route.Announced = []string{r.name}, r.announced
	}
	if oldest := r.store.Oldest(); oldest > route.Rules.Floor && uint64(oldest) <= r.history.historyEnd.Load() {
		route.Lost = oldest
	}
	if time.Since(r.bulletin.at) < protocol.Silence {
		route.NameConflicts, route.RollCalls = r.bulletin.NameConflicts, r.bulletin.RollCalls
	}
	sameShipment := func(a, b bundle.Notice) bool { return a.ID == b.ID }
	if len(route.Path) != len(old.Path) || route.Writers != old.Writers || route.Lost != old.Lost ||
		route.Reclaims != old.Reclaims || route.Rules.Newer(old.Rules) || old.Rules.Newer(route.Rules) ||
		!route.NameConflicts.Equal(old.NameConflicts) || !slices.Equal(route.Distributors, old.Distributors) ||
		!slices.Equal(route.Keepers, old.Keepers) || !slices.EqualFunc(route.Announced, old.Announced, sameShipment) ||
		!slices.Equal(route.RollCalls, old.RollCalls) {
		r.route = route
		r.changed.Raise()
	}
}

func (r *routing) takeBulletin(news bulletin) {
	news.at = time.Now()
	if news.Lag != nil {
		r.lags.history.Add(*news.Lag)
	}
	r.reroute(func() { r.bulletin = news })
	r.told.Raise()
}

// announce lists a shipment in the route, so that followers keep it until its entry comes. It stays until every call for it
// has been retracted.
func (r *routing) announce(notice bundle.Notice) (retract func()) {
	r.reroute(func() {
		if r.announcers[notice.ID]++; r.announcers[notice.ID] == 1 && len(r.announced) < maxAnnounced {
			r.announced = append(slices.Clip(r.announced), notice)
		}
	})
	return sync.OnceFunc(func() {
		r.reroute(func() {
			if r.announcers[notice.ID]--; r.announcers[notice.ID] == 0 {
				delete(r.announcers, notice.ID)
				r.announced = slices.DeleteFunc(slices.Clone(r.announced), func(n bundle.Notice) bool { return n.ID == notice.ID })
			}
		})
	})
}

// Relays has the addresses of the relays that report to the group, and then of the others that it has recorded. A voter that is
// held up hears of none.
func (g *Group) Relays() (addresses []string) {
	route, _ := g.routing.current()
	for _, distributor := range route.Distributors {
		if distributor.Role == status.Relay {
			addresses = append(addresses, distributor.Address)
		}
	}
	recorded := g.seat.roster()
	for _, m := range recorded.Members {
		if address := recorded.Traits[m.Name].Peer; m.Role == status.Relay && address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
