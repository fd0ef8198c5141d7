package store

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/base/turns"
)

// Until someone needs an opening, it stays out of the way: it begins late, and takes one core. So the entry is passed on,
// and meets its first readers, on cores that are idle.
const (
	headStart = 20 * time.Millisecond
	// Readers who make over fewDemanded chunks have more to read than a few rows.
	fewDemanded = 96
	// maxOpeningCores make a thousand scattered rows in about as long as a query takes to read them.
	maxOpeningCores = 12
	// bytesPerCore take about a millisecond to make. A smaller opening is made at once.
	bytesPerCore = 256 << 10
)

type openingPace struct {
	hurrying  sync.Once
	hurried   chan struct{}
	start     time.Time
	isAwaited atomic.Bool
	// hasOpener is set once the opener has come to this opening.
	hasOpener atomic.Bool
}

func newOpeningPace() openingPace {
	return openingPace{hurried: make(chan struct{}), start: time.Now().Add(headStart)}
}

// makeAtItsPace is for the opener's goroutine.
func (o *opening) makeAtItsPace() {
	o.pace.hasOpener.Store(true)
	if o.bundle != nil {
		_, _ = o.patch() // the first reader needs this, and finish meets the same failure
	}
	if o.size > bytesPerCore {
		parallel.AwaitFor(context.Background(), o.pace.hurried, time.Until(o.pace.start))
	}
	o.help()
}

func (o *opening) help() {
	if o.bundle == nil {
		return
	}
	if opened, err := o.patch(); err == nil {
		task := turns.With(context.Background(), &turns.Task{Kind: turns.Write})
		opened.Help(func() {
			if !o.pace.isAwaited.Load() {
				_ = turns.Step(task) // that context never ends
			}
		})
	}
}

// hurry has the opening begin at once, and on more cores. So in a backlog the small ones are made side by side, and the
// opener has only to check them.
func (o *opening) hurry() {
	o.pace.hurrying.Do(func() {
		close(o.pace.hurried)
		helpers := min(runtime.GOMAXPROCS(0)-1, maxOpeningCores, max(o.size/bytesPerCore, 1))
		if o.pace.hasOpener.Load() {
			helpers--
		}
		for ; helpers > 0 && o.bundle != nil && !o.isOver.Load(); helpers-- {
			parallel.Go(o.help)
		}
	})
}

// hurry is for one who will wait for the openings. They no longer give way to queries.
func (st *state) hurry() {
	for _, o := range st.openings {
		o.pace.isAwaited.Store(true)
		o.hurry()
	}
}
