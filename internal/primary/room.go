package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
)

// A voter must store whatever its group commits, and can give space back only by applying a delete. So it keeps a
// margin above the store's reserve, and tells the others how much room it has beyond that.
//
//   - A write that adds data is refused if a voter has no room for it. The margin is then left for deletes.
//   - But one small disk does not stop a majority that outlasts it. Its voter sits out once it has used up its
//     leeway: it takes no more entries. When the data would fit again it takes a snapshot, which skips what was
//     deleted.
//
// Disks of one size fill and are collected out of step, so a bare majority with room would leave one of them behind.
// What tells a small disk from one that is merely at its peak is how much it could hold.

const (
	// The margin is an eighth of the disk and ample room a quarter, up to these sizes.
	maxMargin = 256 << 20
	maxAmple  = 1 << 30
	// copiesOnDisk counts the places of a small commit's bytes: the Raft log, the store's log and a pack.
	copiesOnDisk = 3
	// maxFreeingBytes is the largest bundle that a delete may bring to a full group. It has room for a database's
	// properties.
	maxFreeingBytes = 64 << 10
	// roomPatience is how long a voter's report on its disk is believed.
	roomPatience = 3 * time.Second
	// collectionPatience is how long a write waits for room.
	collectionPatience = 2 * time.Second
	// shortageShownFor is how long status reports a shortage of room that a collection has ended.
	shortageShownFor = 15 * time.Second
)

// room is what a voter says of its disk.
type room struct {
	// Spare is the free bytes beyond the reserve and the margin, and may be negative. Used is the size of the store.
	Spare, Used    int64
	Ample, SitsOut bool
	// Capacity is the size to which the store and the Raft log could grow together. It does not depend on what the voter
	// is doing, so one that helps a small voter to catch up does not come to look small itself.
	Capacity, Margin int64
	// Saved is what the voter could give to one that empties itself.
	Saved LogEnd
	// Floor lets a voter that sits out, and so applies no new floor, go on pruning.
	Floor reflog.Position
	// Remembers says that the voter would know if the disk had gone back. See hearing.
	Remembers bool

	at time.Time
}

// rooms has the latest report on every voter's disk, including this one's. No other lock is taken under its own.
type rooms struct {
	mu     sync.Mutex
	byName map[string]room
}

func (r *rooms) note(name string, news room) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byName == nil {
		r.byName = map[string]room{}
	}
	news.at = time.Now()
	r.byName[name] = news
}

func (r *rooms) of(name string) (_ room, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest(name)
}

// latest is of for a caller that holds mu.
func (r *rooms) latest(name string) (_ room, known bool) {
	found := r.byName[name]
	return found, time.Since(found.at) < roomPatience
}

// haveMajority reports whether most of the voters are in touch and meet a condition, not counting one of them.
func (r *rooms) haveMajority(voters []string, except string, meets func(room) bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.mostMeet(voters, except, meets)
}

// mostMeet is haveMajority for a caller that holds mu.
func (r *rooms) mostMeet(voters []string, except string, meets func(room) bool) bool {
	count := 0
	for _, name := range voters {
		if found, known := r.latest(name); known && name != except && meets(found) {
			count++
		}
	}
	return count > len(voters)/2
}

// anyBelow reports whether a voter that takes entries has less than so many bytes to spare.
func (r *rooms) anyBelow(voters []string, bytes int64) bool {
	return slices.ContainsFunc(voters, func(name string) bool {
		found, known := r.of(name)
		return known && !found.SitsOut && found.Spare < bytes
	})
}

// outlasts reports whether a voter could go on for a good while after another is full.
func (r room) outlasts(other room) bool {
	return r.Ample || r.Capacity-r.Margin > other.Capacity
}

func takesEntries(r room) bool { return !r.SitsOut }

// claim subtracts bytes from every voter's room until its next report, or else names the voters that lack the room.
// A full voter is ignored if a majority outlasts it. But a full leader always counts, since it must store each entry
// that it makes; it hands over the lead instead.
func (r *rooms) claim(voters []string, leader string, bytes int64) (full []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range voters {
		own, known := r.latest(name)
		goesOn := func(other room) bool { return other.outlasts(own) && other.Spare >= bytes }
		if known && !own.SitsOut && own.Spare < bytes && (name == leader || !r.mostMeet(voters, "", goesOn)) {
			full = append(full, name)
		}
	}
	if full != nil {
		return full
	}
	for name, found := range r.byName {
		found.Spare -= bytes
		r.byName[name] = found
	}
	return nil
}

// makesRoom reports whether a write may use the margin. A forced move may only if it brings no chunks, since an amended
// commit and each entry of a mirror force a ref too, and there is no end of those.
func (w *write) makesRoom() bool {
	frees := func(u reflog.Update) bool {
		return u.Expect.Exists() && (u.Target.IsZero() || u.Force && len(w.bundle) == 0)
	}
	return len(w.bundle) <= maxFreeingBytes && (w.Scope == reflog.DropDatabase || slices.ContainsFunc(w.Updates, frees))
}

// claimRoom refuses a write of so many bytes if the voters have no room for it.
func (g *Group) claimRoom(ctx context.Context, bytes int64) error {
	var full []string
	// A collection that is under way may soon give room back, or another voter take the lead.
	for range collectionPatience / tidyInterval {
		s := g.standing()
		if err := g.displaced(); err != nil {
			return fmt.Errorf("%w: %w", repo.ErrUnavailable, err)
		}
		full = g.rooms.claim(s.Voters(), s.Leader, copiesOnDisk*bytes)
		if full == nil {
			return nil
		}
		parallel.Sleep(ctx, tidyInterval)
	}
	return fmt.Errorf("%w: there is no room for this write on the disk of %s. Free some space there, or delete "+
		"branches, whose space comes back after min_history", repo.ErrUnavailable, strings.Join(full, " and "))
}

// watchRoom measures the disk, tells the other voters, and has this one sit out while it must.
func (g *Group) watchRoom(ctx context.Context) {
	// Between two snapshots there is time for a collection, which may be all that it takes.
	const copyRounds = int(3 * time.Second / tidyInterval)
	var leeway leeway
	var saved savedLog
	// lowAt is when this voter last lacked ample room, and shortAt when any voter had next to none.
	var lowAt, shortAt time.Time
	for round, satOut := 0, 0; ; round++ {
		disk := g.store.Room()
		margin := marginOf(disk)
		own := room{Spare: disk.Spare - margin, Used: disk.Used, SitsOut: satOut > 0, Remembers: g.hearing.remembers.Load()}
		s, lasting := g.standing(), leeway.observe(disk)
		own.Capacity, own.Margin = disk.Capacity+g.log.Bytes()-margin, margin
		if g.store.Stats().Failure != nil { // it may be out of inodes or over a quota, with blocks to spare
			own.Spare, own.Capacity = min(own.Spare, 0), min(own.Capacity, own.Used)
		}
		own.Floor, own.Saved = g.roster().Rules.Floor, g.observeSaved(&saved, s)
		own.Ample = own.Spare > min(disk.Total/4, maxAmple)
		g.rooms.note(g.name, own)
		if g.isCramped(s) {
			g.end(ErrCramped)
		}
		// The voter stays out even when the others have filled up too, since it has no room for what it has missed.
		goOnWithout := func(other room) bool { return other.outlasts(own) }
		if satOut > 0 {
			goOnWithout = takesEntries
		}
		var problem error
		dispensable := g.rooms.haveMajority(s.Voters(), g.name, goOnWithout)
		if dispensable && leeway.left(lasting) < 0 {
			satOut++
			problem = fmt.Errorf("the disk of %s is full, so it takes no more changes. Free some space there, or "+
				"delete branches", g.name)
		} else {
			satOut = 0
		}
		if satOut > 0 || lasting.Spare-margin < margin/8 {
			g.store.AskForRoom()
		}
		if !own.Ample {
			lowAt = time.Now()
		}
		if own.Spare < margin/8 || g.rooms.anyBelow(s.Voters(), margin/8) {
			shortAt = time.Now()
		}
		// Writes are also refused while a slow collection holds the room, and the operator must see why. The voters
		// that are low too are named, since a majority with ample room would have gone on.
		if satOut == 0 && max(time.Since(lowAt), time.Since(shortAt)) < shortageShownFor {
			problem = fmt.Errorf("the disk of %s is nearly full. Free some space there, or delete branches", g.name)
		}
		handsOver := dispensable && s.Leader == g.name && own.Spare < margin/8
		if g.displaced() != nil { // it can open its directory afresh only once another leads
			problem, handsOver = nil, g.rooms.haveMajority(s.Voters(), g.name, takesEntries)
		}
		g.troubles.set(troubleRoom, status.Disk, problem)
		// A backlog can come faster than this loop runs, so the core is told how much of it fits.
		credit := leeway.left(disk) / copiesOnDisk
		g.tell(func() {
			g.core.SitOut(satOut > 0 || handsOver || g.applying.resting(false) != nil)
			g.core.AllowEntries(credit, !dispensable)
			if satOut%copyRounds == copyRounds-1 && g.isSnapshotDue(s.Leader) {
				g.core.CopyFromLeader()
			}
		})
		if round%int(pingInterval/tidyInterval) == 0 || !own.Ample {
			g.links.ping(own, s.others())
		}
		if !parallel.Sleep(ctx, tidyInterval) {
			return
		}
	}
}

// isSnapshotDue reports whether a voter that sits out should try to take one.
func (g *Group) isSnapshotDue(leader string) bool {
	return g.wouldFit(leader) && g.copying.resting(true) == nil
}

// Floor is the position up to which the log may be pruned. It may be ahead of the one in the route.
func (g *Group) Floor() reflog.Position {
	leaders, _ := g.rooms.of(g.standing().Leader)
	own := g.roster().Rules.Floor
	if !g.standing().current {
		return max(own, leaders.Floor)
	}
	return own
}

// wouldFit reports whether this voter's disk could hold another's store in place of its own.
func (g *Group) wouldFit(other string) bool {
	own, _ := g.rooms.of(g.name)
	theirs, known := g.rooms.of(other)
	return known && theirs.Used < own.Used+own.Spare
}

const (
	// After a download has filled the disk, the next waits for a time that doubles from shortestRest to longestRest,
	// and for at least restPerTry times as long as it took.
	shortestRest = time.Second
	longestRest  = 5 * time.Minute
	restPerTry   = 4
	hopelessRest = time.Minute
)

// backoff spaces out one kind of download while the disk is too small for it, since each try throws its bytes away.
type backoff struct {
	mu      sync.Mutex
	rest    time.Duration
	until   time.Time
	failure error
	// hopeless says that the source's data would not have fitted. The rest then ends as soon as it would.
	hopeless bool
	// thoughFitting counts the tries in a row that filled the disk and were not hopeless.
	thoughFitting int
}

// failedThoughFitting starts the count again if the voter has caught up in another way.
func (b *backoff) failedThoughFitting(caughtUp bool) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	if caughtUp {
		b.thoughFitting = 0
	}
	return b.thoughFitting
}

// resting returns the last try's failure while the next must wait. fits says whether the source's data would fit now.
func (b *backoff) resting(fits bool) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Now().Before(b.until) && (!b.hopeless || !fits) {
		return b.failure
	}
	return nil
}

// download runs work, which copies from a voter. While b rests it fails at once, as the last try did.
func (g *Group) download(b *backoff, from string, work func() error) error {
	began, hopeless := time.Now(), !g.wouldFit(from)
	if failure := b.resting(!hopeless); failure != nil {
		return failure
	}
	err := work()
	b.mu.Lock()
	defer b.mu.Unlock()
	if isDiskFull(err) {
		if b.hopeless && !hopeless { // those rests say nothing of the data as it is now
			b.rest = 0
		}
		b.rest = min(max(2*b.rest, shortestRest), longestRest)
		if b.thoughFitting++; hopeless {
			b.rest, b.thoughFitting = max(b.rest, hopelessRest), 0
		}
		b.until, b.hopeless = time.Now().Add(max(b.rest, restPerTry*time.Since(began))), hopeless
		b.failure = fmt.Errorf("the disk of %s is too small for what it must copy: %w", g.name, syscall.ENOSPC)
		return b.failure
	}
	b.until, b.thoughFitting = time.Time{}, 0
	if err == nil {
		b.rest = 0
	}
	return err
}

func isDiskFull(err error) bool { return errors.Is(err, syscall.ENOSPC) }
