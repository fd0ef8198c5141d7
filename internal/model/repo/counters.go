package repo

import (
	"context"
	"math"
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Counters is the primary group's record of the AUTO_INCREMENT values that its voters have reserved.
type Counters interface {
	// Counter is at least as recent as any view that was opened before. It is zero if there is none of that name.
	Counter(name CounterName) Counter
	// Reserve returns the first of the values, and the counter as it left it. After an error no value may be used.
	Reserve(ctx context.Context, r Reservation) (first uint64, _ Counter, _ error)
	// DropCounter removes a counter, unless it has changed since it was as given.
	DropCounter(ctx context.Context, c Counter) error
}

// CounterName is shared by the tables of one name on all branches of a database.
type CounterName struct{ Database, Table string }

// Counter is above every value that was reserved under its name.
type Counter struct {
	CounterName
	Next uint64
	// Era tells the counter from any earlier one of its name, whose reservations have lapsed. It is zero after a promotion.
	Era uint64
	// Seen is a position at which Next was also above the values of every branch. Only for the table whose
	// AUTO_INCREMENT column has the tag SeenFor does that include the values under other names.
	Seen    reflog.Position
	SeenFor uint64 `cbor:",omitempty"`
}

// Reservation asks for Count consecutive values, none below AtLeast. Fewer are left near the end of a uint64.
type Reservation struct {
	CounterName
	AtLeast, Count uint64
	// Seen is a position at which AtLeast, or else the counter of this Era, was above the values of every branch.
	Seen    reflog.Position
	SeenFor uint64 `cbor:",omitempty"`
	Era     uint64
	// Aliases are the table's names on other branches. The values are reserved in their counters too.
	Aliases []string `cbor:",omitempty"`
}

// maxCounters bounds a CounterList. A counter that is dropped for room starts again above the values of every branch.
const maxCounters = 4096

// CounterList is the state behind Counters, with the last used last. It is never changed in place.
type CounterList []Counter

func (l CounterList) indexOf(name CounterName) int {
	for i := len(l) - 1; i >= 0; i-- {
		if l[i].CounterName == name {
			return i
		}
	}
	return -1
}

// Counter returns the zero Counter if there is none.
func (l CounterList) Counter(name CounterName) Counter {
	if i := l.indexOf(name); i >= 0 {
		return l[i]
	}
	return Counter{}
}

// Reserve applies r, whose counter is then the last. If that is new it gets newEra, which must never have been used.
func (l CounterList) Reserve(r Reservation, newEra uint64) (_ CounterList, first uint64) {
	first = max(l.Counter(r.CounterName).Next, r.AtLeast, 1)
	for _, alias := range r.Aliases {
		first = max(first, l.Counter(CounterName{r.Database, alias}).Next)
	}
	for _, alias := range r.Aliases {
		l = l.raised(Reservation{CounterName: CounterName{r.Database, alias}, Count: r.Count}, first, newEra)
	}
	return l.raised(r, first, newEra), first
}

func (l CounterList) raised(r Reservation, first, newEra uint64) CounterList {
	c := l.Counter(r.CounterName)
	l = l.Without(c)
	if (r.Era == 0 || r.Era == c.Era) && r.Seen > c.Seen {
		c.Seen, c.SeenFor = r.Seen, r.SeenFor
	}
	if c.Era == 0 {
		c.CounterName, c.Era = r.CounterName, newEra
	}
	c.Next = first + min(r.Count, math.MaxUint64-first)
	return append(l[max(len(l)+1-maxCounters, 0):], c)
}

// Lapsed is the list for a new epoch. The part of the log that was lost may have reserved more, so each counter counts
// as lost, and yet goes on no lower than it was.
func (l CounterList) Lapsed() CounterList {
	l = slices.Clone(l)
	for i := range l {
		l[i].Era, l[i].Seen, l[i].SeenFor = 0, 0, 0
	}
	return l
}

// Without returns a copy that lacks c, if the list has exactly that. Voters of an earlier release know no SeenFor, and must
// come to the same result.
func (l CounterList) Without(c Counter) CounterList {
	return slices.DeleteFunc(slices.Clone(l), func(other Counter) bool {
		other.SeenFor = c.SeenFor
		return other == c
	})
}
