package room

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// rests come after a download that has filled the disk.
var rests = backoff.Range{Shortest: time.Second, Longest: 5 * time.Minute}

// hopelessRest is the shortest if the source's data would not have fitted.
const hopelessRest = time.Minute

// Downloads spaces out one kind of download while the disk is too small for it, since each try throws its bytes away.
type Downloads struct {
	ledger *Ledger

	mu      sync.Mutex
	rest    backoff.Backoff
	until   time.Time
	failure error
	// hopeless says that the source's data would not have fitted. The rest then ends as soon as it would.
	hopeless bool
	// dropped is the source's Dropped at the last try that filled the disk. No later one counts before deafUntil, which
	// bounds what a stream of deletes can waste.
	dropped   reflog.Position
	deafness  backoff.Backoff
	deafUntil time.Time
	// capacity is the voter's before the last try. The rest also ends once that has grown by a quarter.
	capacity int64
	// thoughFitting counts the tries in a row that filled the disk and were not hopeless.
	thoughFitting int
}

// Run runs work, which copies from a voter. During a rest it fails at once, as the last try did.
func (d *Downloads) Run(from string, work func() error) error {
	source, _ := d.ledger.Of(from)
	fits := d.ledger.WouldFit(from)
	began, capacity := time.Now(), d.ownCapacity()
	if failure := d.resting(fits); failure != nil && !d.mayFitWithoutHistory(from, 0) {
		return failure
	}
	err := work()
	d.mu.Lock()
	defer d.mu.Unlock()
	if errors.Is(err, syscall.ENOSPC) {
		if d.hopeless && fits { // those rests say nothing of the data as it is now
			d.rest = backoff.Backoff{}
		}
		lengths := rests
		if d.thoughFitting++; !fits {
			lengths.Shortest, d.thoughFitting = hopelessRest, 0
		}
		d.until, d.hopeless = time.Now().Add(d.rest.AfterWaste(time.Since(began), lengths)), !fits
		d.capacity, d.dropped = capacity, source.Dropped
		d.deafUntil = time.Now().Add(d.deafness.AfterWaste(time.Since(began), rests))
		d.failure = fmt.Errorf("the disk of %s is too small for what it must copy: %w", d.ledger.Self, syscall.ENOSPC)
		return d.failure
	}
	d.until, d.thoughFitting = time.Time{}, 0
	if err == nil {
		d.rest, d.deafness = backoff.Backoff{}, backoff.Backoff{}
	}
	return err
}

// IsDue reports whether a snapshot from a voter is worth a try, for one that is at a position.
func (d *Downloads) IsDue(from string, position reflog.Position) bool {
	return d.ledger.WouldFit(from) && d.resting(true) == nil || d.mayFitWithoutHistory(from, position)
}

// mayFitWithoutHistory reports whether a voter that is too big has dropped data after a position, and since the last try. It
// may keep that for days, and a follower of this voter can be the reason.
func (d *Downloads) mayFitWithoutHistory(from string, after reflog.Position) bool {
	source, known := d.ledger.Of(from)
	isTooBig := known && !d.ledger.WouldFit(from)
	d.mu.Lock()
	defer d.mu.Unlock()
	return isTooBig && source.Dropped > max(after, d.dropped) && time.Now().After(d.deafUntil)
}

// resting returns the last try's failure while the next must wait. fits says whether the source's data would fit now.
func (d *Downloads) resting(fits bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	hasRoomNow := d.hopeless && fits || d.ownCapacity() > d.capacity+d.capacity/4
	if time.Now().Before(d.until) && !hasRoomNow {
		return d.failure
	}
	return nil
}

func (d *Downloads) ownCapacity() int64 {
	own, _ := d.ledger.Of(d.ledger.Self)
	return max(own.Capacity, 0)
}

// failedThoughFitting starts the count again if the voter has caught up in another way.
func (d *Downloads) failedThoughFitting(caughtUp bool) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	if caughtUp {
		d.thoughFitting = 0
	}
	return d.thoughFitting
}
