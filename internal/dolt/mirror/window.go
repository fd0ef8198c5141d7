package mirror

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// Each piece under way is a TCP flow, and too many starve each other on a narrow link. So their number grows only while
// a piece is quick, and is halved when one is slow or fails.
const (
	firstWindow = 2
	quickPiece  = 500 * time.Millisecond
	slowPiece   = 1500 * time.Millisecond
	// freeTrips is how many round trips a piece needs on a new connection, however wide the link. They do not count.
	freeTrips = 4
)

// window bounds the pieces that a client has under way. It is safe for concurrent use.
type window struct {
	mu         sync.Mutex
	size, used int
	// roundTrip is the shortest wait for an answer so far, and zero before the first.
	roundTrip time.Duration
	// freed is closed and replaced whenever a piece ends.
	freed chan struct{}
}

func newWindow() *window { return &window{size: firstWindow, freed: make(chan struct{})} }

func (w *window) enter(ctx context.Context) error {
	for {
		w.mu.Lock()
		fits, freed := w.used < w.size, w.freed
		if fits {
			w.used++
		}
		w.mu.Unlock()
		if fits {
			return nil
		}
		if err := parallel.Await(ctx, freed); err != nil {
			return err
		}
	}
}

func (w *window) noteAnswer(after time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.roundTrip = min(cmp.Or(w.roundTrip, after), after)
}

func (w *window) leave(took time.Duration, failed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch took -= freeTrips * w.roundTrip; {
	case failed || took > slowPiece:
		w.size = max(w.size/2, 1)
	case took < quickPiece && w.used >= w.size: // room that is not used shows nothing of the link
		w.size = min(w.size+1, concurrentPieces)
	}
	w.used--
	close(w.freed)
	w.freed = make(chan struct{})
}
