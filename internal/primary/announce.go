package primary

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

// A long shipment is announced from its first byte until its write has ended. Its origin lists it in the news that it
// sends on its links, and each voter that hears of it takes it, keeps it and lists it in its route. The answers come
// back as news too.
//
// News is a voter's whole state, sent at each change and again every pingInterval, so a lost frame needs no handling.
// An announcement that is not repeated within linkPatience ends.

// news is what one voter tells another about long shipments.
type news struct {
	// Announced are the sender's own.
	Announced []bundle.Notice `cbor:",omitempty"`
	// Answers are for the receiver's, by their IDs.
	Answers map[uint64]answer `cbor:",omitempty"`
}

// answer says that a voter has finished with a shipment.
type answer struct {
	// Failure is empty if the voter is ready for the shipment's write.
	Failure string `cbor:",omitempty"`
	// Followers is nil unless the voter leads.
	Followers *prefetchCount `cbor:",omitempty"`
}

// announcements has the long shipments that this voter knows of. No other lock is taken under its own.
type announcements struct {
	// due wakes tellNews, and heard is raised when the writers here should look again.
	due   chan struct{}
	heard parallel.Signal

	mu sync.Mutex
	// own has the answers so far to each announcement from here, by the voters' names.
	own    map[uint64]*announcement
	others map[uint64]*taking
}

type announcement struct {
	bundle.Notice
	answers map[string]answer
}

// taking is another voter's announcement.
type taking struct {
	origin string
	end    context.CancelFunc
	expiry *time.Timer
	// answer is nil until the shipment is here, or has failed.
	answer *answer
}

func newAnnouncements() *announcements {
	return &announcements{due: make(chan struct{}, 1), own: map[uint64]*announcement{}, others: map[uint64]*taking{}}
}

// update makes an edit under the lock, and has the other voters told.
func (a *announcements) update(edit func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	edit()
	parallel.Wake(a.due)
}

// recount has the news told again, if there is any, since the leader may count more followers now.
func (a *announcements) recount() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.own)+len(a.others) > 0 {
		parallel.Wake(a.due)
	}
}

func (a *announcements) answersTo(id uint64) map[string]answer {
	a.mu.Lock()
	defer a.mu.Unlock()
	return maps.Clone(a.own[id].answers)
}

// newsFor returns the news for each of the voters that has any.
func (a *announcements) newsFor(names []string) map[string]news {
	a.mu.Lock()
	defer a.mu.Unlock()
	var announced []bundle.Notice
	for _, own := range a.own {
		announced = append(announced, own.Notice)
	}
	all := map[string]news{}
	for _, name := range names {
		answers := map[uint64]answer{}
		for id, t := range a.others {
			if t.origin == name && t.answer != nil {
				answers[id] = *t.answer
			}
		}
		if len(announced)+len(answers) > 0 {
			all[name] = news{announced, answers}
		}
	}
	return all
}

// announce tells the other voters and the followers of a shipment that this voter makes, until retract is called.
func (g *Group) announce(notice bundle.Notice) (retract func()) {
	a := g.announcements
	a.update(func() { a.own[notice.ID] = &announcement{notice, map[string]answer{}} })
	unlist := g.list(notice)
	return func() {
		unlist()
		a.update(func() { delete(a.own, notice.ID) })
	}
}

// tellNews runs until ctx ends. It has no timer while there is no news.
func (g *Group) tellNews(ctx context.Context) {
	var told map[string]news
	for {
		var again <-chan time.Time
		if len(told) > 0 {
			again = time.After(pingInterval)
		}
		select {
		case <-g.announcements.due:
		case <-again:
		case <-ctx.Done():
			return
		}
		latest := g.announcements.newsFor(g.standing().others())
		for name := range told {
			if _, hasNews := latest[name]; !hasNews {
				postValue(g.links, kindNews, news{}, name)
			}
		}
		for name, n := range latest {
			for id, answered := range n.Answers {
				if count, err := g.countPrefetched(ctx, id); err == nil {
					answered.Followers = &count
					n.Answers[id] = answered
				}
			}
			postValue(g.links, kindNews, n, name)
		}
		told = latest
		g.announcements.heard.Raise() // the leader or a link may have changed, too
	}
}

// hearNews takes another voter's news.
func (g *Group) hearNews(from string, n news) {
	a := g.announcements
	defer a.heard.Raise()
	var begun []func(context.Context)
	a.mu.Lock()
	for id, answered := range n.Answers {
		if own := a.own[id]; own != nil {
			own.answers[from] = answered
		}
	}
	for id, t := range a.others {
		listed := slices.ContainsFunc(n.Announced, func(notice bundle.Notice) bool { return notice.ID == id })
		if t.origin == from && !listed {
			t.end()
		}
	}
	for _, notice := range n.Announced {
		if t := a.others[notice.ID]; t != nil {
			t.expiry.Reset(linkPatience)
			continue
		}
		ctx, end := context.WithCancel(g.life)
		t := &taking{origin: from, end: end, expiry: time.AfterFunc(linkPatience, end)}
		a.others[notice.ID] = t
		begun = append(begun, func(context.Context) { g.take(ctx, notice, t) })
	}
	a.mu.Unlock()
	for _, task := range begun {
		g.spawn(task)
	}
}

// take gets another voter's shipment onto the disk, answers, and keeps it until ctx ends.
func (g *Group) take(ctx context.Context, notice bundle.Notice, t *taking) {
	a := g.announcements
	defer a.update(func() { delete(a.others, notice.ID) })
	defer t.expiry.Stop()
	var outcome answer
	// A voter that has no room for another shipment is ready at once. It loads the chunks by hash when the write comes.
	if shipment := g.transfer.Receive(notice, g.links.address(t.origin)); shipment != nil {
		defer shipment.Release()
		defer g.list(notice)()
		lease, err := g.complete(ctx, shipment, t.origin)
		defer lease.Release()
		if err != nil {
			outcome.Failure = err.Error()
		}
	}
	if ctx.Err() == nil {
		a.update(func() { t.answer = &outcome })
		<-ctx.Done()
	}
}

// complete waits for a shipment, loads by hash whatever that did not bring, and makes it all durable.
func (g *Group) complete(ctx context.Context, shipment *transfer.Shipment, origin string) (*store.Lease, error) {
	if err := parallel.Await(ctx, shipment.Unloaded()); err != nil {
		return nil, err
	}
	roots, err := shipment.Roots()
	if err != nil {
		return nil, err
	}
	// The fetch for the commit's entry would wait for this pull.
	ctx, stop := g.until(ctx, func(s standing) bool { return s.Detours[origin] != "" })
	defer stop()
	return g.pull(ctx, origin, roots, nil)
}
