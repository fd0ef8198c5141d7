package vcs

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// AUTO_INCREMENT values come from ranges that this node reserves in the primary group, so that no two nodes give the
// same. Values also reach tables in other ways: from a client, a push, a mirror or an earlier release. So before it
// draws, the node looks at the branches that the log has moved, and skips whatever they have. Voters that insert
// into one table at once would so spoil each other's ranges again and again. They draw from the leader's instead.
//
// A counter belongs to a name. While a table has other names on other branches, its ranges are reserved in their counters too.
// Those that it has had before are in the log: see drawnNames.

const (
	// maxAhead bounds the values that are reserved ahead, and so those that a restart leaves unused.
	maxAhead = 1 << 14
	// aheadShare keeps a narrow column from being used up by such gaps.
	aheadShare = 64
	// maxSupplies bounds what a node remembers.
	maxSupplies = 4096
	// maxSeenTags bounds the tables of one name for which it remembers how far it has looked.
	maxSeenTags = 16
	// shortLog is the most entries of the log that are read without checking whether the branches are fewer.
	shortLog = 64
	// sharedFor is how long a node draws from the leader's supply after another node's rows have passed its own.
	sharedFor = time.Second
)

// supplies has this node's unused values.
type supplies struct {
	mu     sync.Mutex
	byName map[repo.CounterName]*supply
}

type supply struct {
	mu  sync.Mutex
	era uint64
	// life takes the place of era on a follower.
	life counterLife
	// The values from next up to end are this node's to give. If next is the greater, all below it are taken.
	next, end uint64
	// skipped is above every value that is known to have come from elsewhere.
	skipped uint64
	// drawn counts the values given since the last reservation.
	drawn uint64
	// seen has positions at which next was above the values of every branch. Tables of one name may have had different other
	// names, so it is keyed as Counter.SeenFor is.
	seen map[uint64]reflog.Position
	// aliases are the other names under which the range is reserved. Each has its counter's era, or zero before that.
	aliases map[string]uint64
	// passed is when values from elsewhere were last found beyond next.
	passed time.Time
	// reserved is closed when the latest reservation has ended. A second one at the same time would waste its range.
	reserved chan struct{}
}

func (s *supplies) of(name repo.CounterName) *supply {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName[name] == nil {
		if s.byName == nil || len(s.byName) >= maxSupplies {
			s.byName = make(map[repo.CounterName]*supply)
		}
		s.byName[name] = &supply{}
	}
	return s.byName[name]
}

func (s *supplies) forget(name repo.CounterName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byName, name)
}

// counters is a table.Counters for one database, in one transaction.
type counters struct {
	tx       *Tx
	database string
}

// name is in lower case, which also makes it valid UTF-8, as the group's commands need.
func (c counters) name(table string) repo.CounterName {
	return repo.CounterName{Database: strings.ToLower(c.database), Table: strings.ToLower(table)}
}

// lock returns the table's supply, which is emptied if its counter was dropped, and the counter.
func (c counters) lock(table string) (*supply, repo.Counter) {
	s := c.tx.repo.supplies.of(c.name(table))
	s.mu.Lock()
	var counter repo.Counter
	if group := c.tx.repo.node.Counters(); group != nil {
		counter = group.Counter(c.name(table))
	}
	if s.era != 0 && s.era != counter.Era {
		s.empty()
	}
	s.era = counter.Era
	return s, counter
}

func (s *supply) empty() { s.next, s.end, s.skipped, s.drawn, s.seen, s.aliases = 0, 0, 0, 0, nil, nil }

func (s *supply) see(tag uint64, at reflog.Position) {
	if s.seen == nil || len(s.seen) > maxSeenTags {
		s.seen = map[uint64]reflog.Position{}
	}
	s.seen[tag] = max(s.seen[tag], at)
}

// addAliases gives up a range that is not reserved under all of them.
func (s *supply) addAliases(names []string) {
	for _, name := range names {
		if _, known := s.aliases[name]; known {
			continue
		} else if s.aliases == nil {
			s.aliases = make(map[string]uint64)
		}
		s.aliases[name], s.end = 0, 0
	}
}

func (s *supply) aliasNames() []string {
	if s.aliases == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(s.aliases))
}

// errUsedUp says that the counter itself is past the column's values, and not some branch.
var errUsedUp = errors.New("the counter is used up")

func (c counters) Draw(ctx context.Context, want table.Draw, renamed *table.Renamed) (uint64, error) {
	want, err := c.withFormerNames(ctx, want, renamed)
	if err != nil {
		return 0, err
	}
	first, err := c.draw(ctx, want, renamed)
	if errors.Is(err, errUsedUp) {
		s, _ := c.lock(want.Table)
		names := append(s.aliasNames(), want.Table)
		s.mu.Unlock()
		for _, name := range names {
			if back, err := c.goBack(ctx, name, want); err != nil || !back {
				return 0, cmp.Or[error](err, table.ErrCounterExhausted)
			}
		}
		c.tx.repo.supplies.forget(c.name(want.Table))
		if first, err = c.draw(ctx, want, renamed); errors.Is(err, errUsedUp) {
			err = table.ErrCounterExhausted
		}
	}
	if err == nil {
		c.noteDrawn(want.Table, valueRange{first, first + want.Count})
	}
	return first, err
}

// lockFor is lock for a draw. It forgets a very high value from elsewhere, which may have been rolled back or deleted
// with its branch. If not, the draw finds it again. So it does with an alias whose counter is gone.
func (c counters) lockFor(want table.Draw) (*supply, repo.Counter) {
	s, counter := c.lock(want.Table)
	if isLeap(counter.Next, s.skipped, want.Limit) || isUsedUp(s.skipped, want.Limit) {
		s.empty()
	}
	for alias, era := range s.aliases {
		if era != 0 && era != c.tx.repo.node.Counters().Counter(c.name(alias)).Era {
			s.empty()
		}
	}
	return s, counter
}

func (c counters) draw(ctx context.Context, want table.Draw, renamed *table.Renamed) (uint64, error) {
	s, counter := c.lockFor(want)
	tag, aliases := renamed.Tag(), s.aliasNames()
	seen := s.seen[tag]
	// A new range starts above the counter, which may have been checked much more recently.
	if s.end <= s.next && (tag == 0 || tag == counter.SeenFor) && (seen == 0 || counter.Seen > seen+shortLog) {
		seen = max(seen, counter.Seen)
		s.next = max(s.next, counter.Next)
	}
	known := want.AtLeast
	if !isUsedUp(s.next, want.Limit) { // or else it matters whether a branch still has such a value
		known = max(known, s.next)
	}
	s.mu.Unlock()
	stored, at, err := c.nextStored(ctx, want.Table, renamed, seen, known)
	if err != nil {
		return 0, err
	}
	// A draw that is bound to fail leaves no trace, or the counter would outlast the branch that is to blame.
	if isUsedUp(max(stored, want.AtLeast), want.Limit) {
		return 0, table.ErrCounterExhausted
	}
	if counter.Era == 0 {
		start, err := c.startOfLostCounter(ctx, want.Table)
		if err != nil {
			return 0, err
		}
		stored = max(stored, start)
	}
	former, err := c.nextAfterFormerNames(ctx, want, append(aliases, renamed.Names()...))
	if err != nil {
		return 0, err
	}
	stored = max(stored, former)

	s.mu.Lock()
	s.addAliases(renamed.Names())
	if tag != 0 && s.seen[tag] == 0 { // the range is another table's, and only a reservation records this one's name
		s.end = 0
	}
	if isUsedUp(max(stored, s.next), want.Limit) || s.end <= s.next && isUsedUp(counter.Next, want.Limit) {
		s.mu.Unlock()
		return 0, errUsedUp
	}
	if seen != 0 && stored > s.next {
		s.passed = time.Now()
	}
	s.skipTo(max(stored, want.AtLeast))
	s.see(tag, max(seen, at))
	want.AtLeast = s.next
	asked := drawRequest{Database: c.database, Draw: want, Seen: s.seen[tag], SeenFor: tag, Aliases: s.aliasNames()}
	shared := s.end <= s.next && time.Since(s.passed) < sharedFor
	s.mu.Unlock()
	if shared {
		if first, given := c.tx.repo.drawAtLeader(ctx, asked, at); given {
			c.Skip(want.Table, first+want.Count)
			return first, nil
		}
	}
	return c.drawHere(ctx, asked)
}

// drawRequest is a draw whose AtLeast was above the values of every branch at the position Seen.
type drawRequest struct {
	Database string
	table.Draw
	Seen    reflog.Position
	SeenFor uint64 `cbor:",omitempty"`
	// Aliases are the names that the table had there besides its own.
	Aliases []string `cbor:",omitempty"`
}

// drawHere takes values from this node's supply, and reserves more if it must.
func (c counters) drawHere(ctx context.Context, want drawRequest) (uint64, error) {
	for {
		s, _ := c.lockFor(want.Draw)
		if want.AtLeast > s.next {
			s.skipTo(want.AtLeast)
		}
		s.see(want.SeenFor, want.Seen)
		s.addAliases(want.Aliases)
		if first, enough := s.take(want.Count); enough {
			s.mu.Unlock()
			return first, nil
		}
		reserved := s.reserved
		if reserved == nil || parallel.IsClosed(reserved) {
			return c.reserve(ctx, s, want.Draw, want.SeenFor)
		}
		s.mu.Unlock()
		if err := parallel.Await(ctx, reserved); err != nil {
			return 0, err
		}
	}
}

// reserve unlocks s, and draws from a new range.
func (c counters) reserve(ctx context.Context, s *supply, want table.Draw, seenFor uint64) (uint64, error) {
	s.reserved = make(chan struct{})
	defer close(s.reserved)
	ahead := min(2*s.drawn, maxAhead, (max(want.Limit, s.next)-s.next)/aheadShare)
	reservation := repo.Reservation{
		CounterName: c.name(want.Table), Era: s.era, AtLeast: s.next, Count: want.Count + ahead,
		Seen: s.seen[seenFor], SeenFor: seenFor,
	}
	if reservation.Aliases = s.aliasNames(); reservation.Aliases != nil {
		reservation.Seen = 0 // so that any other node looks at the branches that have them
	}
	s.drawn = 0
	s.mu.Unlock()

	for _, alias := range reservation.Aliases {
		next, err := c.nextOf(ctx, alias)
		if err != nil {
			return 0, err
		} else if isUsedUp(next, want.Limit) {
			return 0, errUsedUp
		}
		reservation.AtLeast = max(reservation.AtLeast, next)
	}
	first, counter, err := c.reserveUnspent(ctx, reservation)
	if err != nil {
		return 0, err
	}
	// The transaction's own view nearly always shows that the ceiling is high enough. It falls only with its counter.
	ceiling, _, _ := c.readCeiling(ctx, c.tx.view, want.Table)
	drawn, _ := c.readDrawnNames(ctx, c.tx.view, want.Tag)
	if ceiling < counter.Next || counter.Era != reservation.Era || drawn.lacks(want.Table) {
		if err := c.raiseCeiling(ctx, want, first, counter.Next); err != nil {
			return 0, err
		}
	}
	for _, alias := range reservation.Aliases {
		if err := c.raiseCeiling(ctx, table.Draw{Table: alias, Limit: want.Limit}, first, counter.Next); err != nil {
			return 0, err
		}
	}
	if isUsedUp(first, want.Limit) || counter.Next-first < want.Count {
		return 0, errUsedUp
	}
	s, _ = c.lock(want.Table)
	defer s.mu.Unlock()
	if s.era != counter.Era || s.next > counter.Next-want.Count || s.end > first ||
		!slices.Equal(s.aliasNames(), reservation.Aliases) {
		return first, nil
	}
	for alias := range s.aliases {
		s.aliases[alias] = c.tx.repo.node.Counters().Counter(c.name(alias)).Era
	}
	if first != s.end { // otherwise the new range continues the old
		s.next = max(s.next, first)
	}
	s.end = counter.Next
	first, _ = s.take(want.Count)
	return first, nil
}

func (s *supply) take(count uint64) (first uint64, enough bool) {
	if s.next > s.end || s.end-s.next < count {
		return 0, false
	}
	s.next, s.drawn = s.next+count, s.drawn+count
	return s.next - count, true
}

func (c counters) GiveBack(table string, from, to uint64) {
	c.noteUnused(table, valueRange{from, to})
	s, _ := c.lock(table)
	defer s.mu.Unlock()
	if s.next == to && to <= s.end {
		s.next, s.drawn = max(from, s.skipped), s.drawn-min(s.drawn, to-from)
	}
}

func (c counters) Skip(table string, next uint64) {
	s, _ := c.lock(table)
	defer s.mu.Unlock()
	s.skipTo(next)
}

func (s *supply) skipTo(next uint64) { s.next, s.skipped = max(s.next, next), max(s.skipped, next) }

// Peek tells a reader of only some refs nothing, since the counter follows the others too.
func (c counters) Peek(table string) uint64 {
	rights := c.tx.rights
	if !rights.Reads(reflog.Ref{Database: c.database}) && rights.Within(c.database) < access.ReadWrite {
		return 0
	}
	s, counter := c.lock(table)
	defer s.mu.Unlock()
	if s.next < s.end {
		return s.next
	}
	return max(s.next, counter.Next)
}

func (c counters) PassOn(ctx context.Context, table string) (uint64, error) {
	view, err := c.tx.viewForDraw(ctx) // so that this voter knows of the others' ranges
	if err != nil {
		return 0, err
	}
	view.Release()
	next, isKnown := c.nextGiven(table)
	if isKnown {
		return next, nil
	}
	ceiling, err := c.nextOf(ctx, table)
	return max(next, ceiling), err
}

// nextGiven is above every value that was given under a name, unless its counter is lost. It goes by this node's own range
// only if that is the last to have been reserved.
func (c counters) nextGiven(table string) (next uint64, isKnown bool) {
	s, counter := c.lock(table)
	defer s.mu.Unlock()
	if counter.Era != 0 && s.end == counter.Next {
		return s.next, true
	}
	return max(s.next, counter.Next), counter.Era != 0
}

// Restart drops the counter of a name that no branch uses any more. The branches are read after the counter, so a table
// that has drawn from it is among them, or was dropped.
func (c counters) Restart(ctx context.Context, name string, tag uint64) error {
	if err := c.forgetGoneNames(ctx, name, tag); err != nil {
		return err
	}
	group := c.tx.repo.node.Counters()
	counter := group.Counter(c.name(name))
	_, ceiling, err := c.readCeiling(ctx, c.tx.view, name)
	if err != nil {
		return err
	}
	if counter.Era != 0 || ceiling.State.Exists() {
		view, err := c.tx.repo.node.Read(ctx, repo.Need{Latest: true})
		if err != nil {
			return err
		}
		defer view.Release()
		if next, err := c.nextStoredAt(ctx, view, name); next > 0 || err != nil {
			return err
		}
		if err := c.drop(ctx, view, name, counter, tag); err != nil {
			return err
		}
	}
	c.tx.repo.supplies.forget(c.name(name))
	return nil
}

// nextStoredAt is above the table's values on every branch of a view. It is zero if no branch has the table.
func (c counters) nextStoredAt(ctx context.Context, view repo.View, name string) (highest uint64, _ error) {
	for branch, err := range view.Refs(c.database, refname.BranchPrefix) {
		if err != nil {
			return 0, err
		}
		next, err := c.nextAt(ctx, view, branch.Target, name, nil)
		if err != nil {
			return 0, err
		}
		highest = max(highest, next)
	}
	return highest, nil
}

// drop removes a counter and then its ceiling, unless a statement has drawn from it since the view.
func (c counters) drop(ctx context.Context, view repo.View, name string, counter repo.Counter, newTag uint64) error {
	group := c.tx.repo.node.Counters()
	given, isKnown := c.nextGiven(name)
	if err := group.DropCounter(ctx, counter); err != nil {
		return err
	}
	highest, ceiling, err := c.readCeiling(ctx, view, name)
	if err != nil || !ceiling.State.Exists() || group.Counter(c.name(name)).Era != 0 {
		return err
	}
	if !isKnown {
		given = max(given, highest)
	}
	g, err := c.readGaps(ctx, view, name)
	floors, floorsErr := c.planFloors(ctx, view, name, given, newTag)
	if err := errors.Join(err, floorsErr); err != nil {
		return err
	}
	g.list, g.spent = nil, valueRange{}
	err = c.writeProperties(ctx, slices.Concat(g.settings(), floors, []setting{{ceilingOf(name), ceiling, ""}})...)
	if _, raced := errors.AsType[*reflog.ConflictError](err); raced {
		return nil
	}
	return err
}
