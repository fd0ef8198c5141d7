package store

import (
	"context"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Loan reads chunks for one goroutine that needs them only for a moment, into memory that it takes back. It holds no
// files.
type Loan struct {
	store   *Store
	buffers []*readBuffer
	// free is the unused end of the last buffer.
	free []byte
}

// Borrow starts a Loan.
func (s *Store) Borrow() *Loan { return &Loan{store: s} }

// Get implements chunk.Getter. The bytes are valid until Release, and nobody may append to them.
func (l *Loan) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if len(l.free) < len(readBuffer{})/4 {
		buf := l.store.buffers.get()
		l.buffers, l.free = append(l.buffers, buf), buf[:]
	}
	view := l.store.View()
	defer view.Release()
	data, err := view.GetInto(ctx, addr, l.free)
	if len(data) > 0 && &data[0] == &l.free[0] {
		l.free = l.free[len(data):]
	}
	return data, err
}

// Release ends the loan.
func (l *Loan) Release() {
	for _, buf := range l.buffers {
		l.store.buffers.put(buf)
	}
	l.buffers, l.free = nil, nil
}
