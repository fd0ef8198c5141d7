package access

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// runningPatience lets a burst of short statements through, and refuses quickly behind long ones.
const runningPatience = time.Second

// These come wrapped, with the numbers.
var (
	// ErrFull refuses a connection to a node that has max_connections.
	ErrFull = errors.New("the node has as many connections as it allows")
	// ErrLimit refuses what a user's Limits do not allow.
	ErrLimit = errors.New("has reached a limit")
)

// Usage counts what each account has on one node. The zero value is ready, and it is safe for concurrent use.
type Usage struct {
	mu               sync.Mutex
	sql, feeds, dolt tally
	// mirrors has the feed requests that count as part of a Dolt client.
	mirrors tally
	// doltClients counts the requests that each has under way.
	doltClients map[doltClient]int
	// running has a channel for each user with that limit, whose size is the limit. A new limit starts a new count.
	running map[reflog.Author]chan struct{}
}

// tally has no user whose count is zero.
type tally struct {
	byUser map[reflog.Author]int
	total  int
}

func (t *tally) add(user reflog.Author, count int) {
	if t.byUser == nil {
		t.byUser = map[reflog.Author]int{}
	}
	t.total += count
	if t.byUser[user] += count; t.byUser[user] == 0 {
		delete(t.byUser, user)
	}
}

// Share says how much of something there is, and which user has the most of it.
type Share struct {
	Total int
	User  string
	Count int
}

func (t *tally) share() Share {
	s := Share{Total: t.total}
	for user, count := range t.byUser {
		if count > s.Count || count == s.Count && user.Name < s.User {
			s.User, s.Count = user.Name, count
		}
	}
	return s
}

// Shares describes the SQL connections, and the requests for the change feed.
func (u *Usage) Shares() (sql, feeds Share) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.sql.share(), u.feeds.share()
}

// Connect counts a SQL connection until release, on a node that allows most. One more is kept for an admin, unless it
// is that admin who fills the node.
func (u *Usage) Connect(r *Rights, most int) (release func(), _ error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if r.Role == Admin && 2*u.sql.byUser[r.Author] <= u.sql.total {
		most++
	}
	if u.sql.total >= most {
		return nil, ErrFull
	}
	return u.count(&u.sql, r)
}

// OpenFeed counts a request for the change feed, from an address, until release. A mirror reads the feed while its Dolt client
// has a stream open. So a user who is at the limit gets one request more, from the host of such a client.
func (u *Usage) OpenFeed(r *Rights, address string) (release func(), _ error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	release, err := u.count(&u.feeds, r)
	if err == nil || u.mirrors.byUser[r.Author] > 0 || !u.hasDoltClientAt(r.Author, hostOf(address)) {
		return release, err
	}
	return u.add(&u.mirrors, r), nil
}

func (u *Usage) hasDoltClientAt(user reflog.Author, host string) bool {
	for client := range u.doltClients {
		if client.user == user && hostOf(client.address) == host {
			return true
		}
	}
	return false
}

func hostOf(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return address
}

type doltClient struct {
	user    reflog.Author
	address string
}

// ServeDolt counts the Dolt client at an address until release. It is one connection however many requests it has under way.
func (u *Usage) ServeDolt(r *Rights, address string) (release func(), _ error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	client := doltClient{r.Author, address}
	if u.doltClients[client] == 0 {
		if _, err := u.count(&u.dolt, r); err != nil {
			return nil, err
		}
	}
	if u.doltClients == nil {
		u.doltClients = map[doltClient]int{}
	}
	u.doltClients[client]++
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.doltClients[client]--; u.doltClients[client] == 0 {
			delete(u.doltClients, client)
			u.dolt.add(r.Author, -1)
		}
	}, nil
}

func (u *Usage) count(in *tally, r *Rights) (release func(), _ error) {
	if most := r.Limits.Connections; most > 0 && u.sql.byUser[r.Author]+u.feeds.byUser[r.Author]+u.dolt.byUser[r.Author] >= most {
		return nil, fmt.Errorf("user '%s' %w: %d connections on each node", r.Name, ErrLimit, most)
	}
	return u.add(in, r), nil
}

func (u *Usage) add(in *tally, r *Rights) (release func()) {
	in.add(r.Author, 1)
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		in.add(r.Author, -1)
	}
}

// Run counts a statement until release. It waits a moment for one of the user's others to end.
func (u *Usage) Run(ctx context.Context, r *Rights) (release func(), _ error) {
	if r.Limits.Running == 0 {
		return func() {}, nil
	}
	running := u.runningOf(r)
	select {
	case running <- struct{}{}:
		return func() { <-running }, nil
	case <-time.After(runningPatience):
		return nil, fmt.Errorf("user '%s' %w: %d running statements on each node", r.Name, ErrLimit, cap(running))
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (u *Usage) runningOf(r *Rights) chan struct{} {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.running == nil {
		u.running = map[reflog.Author]chan struct{}{}
	}
	if cap(u.running[r.Author]) != r.Limits.Running {
		u.running[r.Author] = make(chan struct{}, r.Limits.Running)
	}
	return u.running[r.Author]
}
