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

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

// A voter must store whatever its group commits, and can give space back only by applying a delete. So it keeps a
// margin above the store's reserve, and tells the others how much room it has beyond that.
//
//   - A write that adds data is refused if a voter has no room for it. The margin is then left for deletes.
//   - But one small disk does not stop a majority that has ample room. Its voter sits out once it has used up its
//     leeway, and takes no more entries. When the data would fit again it takes a snapshot, which skips what was
//     deleted.
//
// Disks of one size fill and are collected out of step, so a bare majority with room would leave one of them behind.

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
	// Floor lets a voter that sits out, and so applies no new floor, go on pruning.
	Floor reflog.Position
	// Clock is the voter's wall clock, in Unix microseconds.
	Clock int64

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
	found := r.byName[name]
	return found, time.Since(found.at) < roomPatience
}

// haveMajority reports whether most of the voters are in touch and meet a condition, not counting one of them.
func (r *rooms) haveMajority(voters []string, except string, meets func(room) bool) bool {
	count := 0
	for _, name := range voters {
		if found, known := r.of(name); known && name != except && meets(found) {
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

func isAmple(r room) bool      { return r.Ample }
func takesEntries(r room) bool { return !r.SitsOut }

// claim subtracts bytes from every voter's room until its next report, or else names the voters that lack the room.
// A full voter is ignored if a majority has ample room. But the write's origin always counts, since it must apply the
// write to know its outcome. So does the leader, which must store each entry that it makes; it hands over instead.
func (r *rooms) claim(voters []string, origin, leader string, bytes int64) (full []string) {
	outvoted := r.haveMajority(voters, "", func(found room) bool { return found.Ample && found.Spare >= bytes })
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range voters {
		found := r.byName[name]
		hasSay := (!outvoted || name == leader) && !found.SitsOut && time.Since(found.at) < roomPatience
		if (hasSay || name == origin && !found.at.IsZero()) && found.Spare < bytes {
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
	if w.edit != nil { // forgetting a node, or keeping less, is how an operator frees the log
		return true
	}
	return len(w.bundle)+w.carried.size() <= maxFreeingBytes &&
		(w.Scope == reflog.DropDatabase || slices.ContainsFunc(w.Updates, frees))
}

// claimRoom refuses a write of so many bytes if the voters have no room for it.
func (g *Group) claimRoom(ctx context.Context, bytes int64) error {
	var full []string
	// A collection that is under way may soon give room back, or another voter take the lead.
	for range collectionPatience / tidyInterval {
		s := g.recent.Load()
		full = g.rooms.claim(s.Voters(), g.name, s.Leader, copiesOnDisk*bytes)
		if full == nil {
			return nil
		}
		parallel.Sleep(ctx, tidyInterval)
	}
	return fmt.Errorf("%w: there is no room for this write on the disk of %s. Free some space there, or delete "+
		"branches that nobody needs, whose space comes back after min_history", repo.ErrUnavailable, strings.Join(full, " and "))
}

// watchRoom measures the disk, tells the other voters, and has this one sit out while it must.
func (g *Group) watchRoom(ctx context.Context) {
	// Between two snapshots there is time for a collection, which may be all that it takes.
	const resyncRounds = int(3 * time.Second / tidyInterval)
	var leeway leeway
	// lowAt is when this voter last lacked ample room, and shortAt when any voter had next to none.
	var lowAt, shortAt time.Time
	for round, satOut := 0, 0; ; round++ {
		disk := g.store.Room()
		margin := marginOf(disk)
		own := room{Spare: disk.Spare - margin, Used: disk.Used, SitsOut: satOut > 0}
		own.Floor = g.roster().Rules.Floor
		own.Ample = own.Spare > min(disk.Total/4, maxAmple)
		g.rooms.note(g.name, own)
		lasting := leeway.observe(disk)
		// The voter stays out even when the others have filled up too, since it has no room for what it has missed.
		s, goOnWithout := g.standing(), isAmple
		if satOut > 0 {
			goOnWithout = takesEntries
		}
		var problem error
		dispensable := g.rooms.haveMajority(s.Voters(), g.name, goOnWithout)
		if dispensable && leeway.left(lasting) < 0 {
			satOut++
			problem = fmt.Errorf("the disk of %s is full, so it takes no more changes. Free some space there, or "+
				"delete branches that nobody needs. If it stays full, and only while all other voters are ready, "+
				"stop it, empty its data directory and start it again", g.name)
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
			problem = fmt.Errorf("the disk of %s is nearly full. Free some space there, or delete branches "+
				"that nobody needs", g.name)
		}
		g.troubles.set(troubleRoom, status.Disk, problem)
		// A backlog can come faster than this loop runs, so the core is told how much of it fits.
		credit := leeway.left(disk) / copiesOnDisk
		cannotApply, cannotResync := g.resting(&g.applying) != nil, g.resting(&g.resyncing) != nil
		g.tell(func() {
			g.core.SitOut(satOut > 0 || cannotApply)
			g.core.AvoidLeading(dispensable && own.Spare < margin/8)
			g.core.AllowEntries(credit, !dispensable)
			if satOut%resyncRounds == resyncRounds-1 && !cannotResync && g.wouldFit(s.Leader) {
				g.core.ResyncFromLeader()
			}
		})
		if round%int(pingInterval/tidyInterval) == 0 || !own.Ample {
			own.Clock = time.Now().UnixMicro()
			g.links.ping(own, s.others())
		}
		if !parallel.Sleep(ctx, tidyInterval) {
			return
		}
	}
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

// restRange spaces the downloads that fill the disk. One that could not have fitted waits hopelessRest at least.
var restRange = backoff.Range{Shortest: time.Second, Longest: 5 * time.Minute}

const hopelessRest = time.Minute

// downloads spaces out one kind of download while the disk is too small for it, since each try throws its bytes away.
type downloads struct {
	mu      sync.Mutex
	rest    backoff.Backoff
	until   time.Time
	failure error
	// hopeless names the source, if its data would not have fitted. The rest then ends as soon as it would.
	hopeless string
	// capacity is what the store could have grown to. The rest also ends when another program gives space back.
	capacity int64
}

// rests reports whether it is too early for another try. The caller holds mu.
func (b *downloads) rests(disk store.Room, wouldFit func(source string) bool) bool {
	hasRoom := b.hopeless != "" && wouldFit(b.hopeless) || capacityOf(disk) > b.capacity+marginOf(disk)
	return time.Now().Before(b.until) && !hasRoom
}

// resting returns the failure of b's last try, unless it is time for another.
func (g *Group) resting(b *downloads) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.until.IsZero() || !b.rests(g.store.Room(), g.wouldFit) {
		return nil
	}
	return b.failure
}

func capacityOf(disk store.Room) int64 { return disk.Used + disk.Spare }

// download runs work, which copies from a voter. While b rests it fails at once, as the last try did.
func (g *Group) download(b *downloads, from string, work func() error) error {
	if failure := g.resting(b); failure != nil {
		return failure
	}
	began, hopeless := time.Now(), !g.wouldFit(from)
	before := capacityOf(g.store.Room())
	err := work()
	b.mu.Lock()
	defer b.mu.Unlock()
	if isDiskFull(err) {
		rest := b.rest.AfterWaste(time.Since(began), restRange)
		b.hopeless = ""
		if hopeless {
			b.hopeless = from
			rest = max(rest, hopelessRest)
		}
		b.until = time.Now().Add(rest)
		b.capacity = max(before, capacityOf(g.store.Room()))
		b.failure = fmt.Errorf("the disk of %s is too small for what it must copy: %w", g.name, syscall.ENOSPC)
		return b.failure
	}
	b.until = time.Time{}
	if err == nil {
		b.rest = backoff.Backoff{}
	}
	return err
}

func isDiskFull(err error) bool { return errors.Is(err, syscall.ENOSPC) }
