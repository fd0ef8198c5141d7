package segment

import (
	"sync"
	"weak"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// largeFrame is above any entry of a few changes with its bundle.
const largeFrame = 2 << 20

// largeEntries lets all readers of a large entry share one copy, for as long as any of them holds it.
// An entry of a million changes takes about 200 MB, and all of a relay's followers want it at the same time.
type largeEntries struct {
	mu       sync.Mutex
	byOffset map[int64]weak.Pointer[largeEntry]
}

// largeEntry is one shared copy. The garbage collector keeps it for as long as anybody points at its entry field.
type largeEntry struct {
	entry  reflog.Entry
	bundle []byte
}

// get returns the entry at an offset. Others wait while it calls read, which it does only if there is no copy.
func (l *largeEntries) get(offset int64, read func() (Item, error)) (Item, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	shared := l.byOffset[offset].Value()
	if shared == nil {
		item, err := read()
		if err != nil || item.Entry == nil {
			return item, err
		}
		if l.byOffset == nil {
			l.byOffset = map[int64]weak.Pointer[largeEntry]{}
		}
		shared = &largeEntry{entry: *item.Entry, bundle: item.Bundle}
		l.byOffset[offset] = weak.Make(shared)
	}
	return Item{Entry: &shared.entry, Bundle: shared.bundle}, nil
}
