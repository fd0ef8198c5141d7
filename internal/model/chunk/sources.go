package chunk

import (
	"context"
	"errors"
)

// Supplier is a source of chunks for a stage, such as another node, a push or a mirror's remote.
type Supplier struct {
	// Fetch, unless it fails, calls take once for each of addrs, from any goroutines, with the verified chunk in both
	// forms. It may use their memory again afterwards.
	Fetch func(ctx context.Context, addrs []Addr, take func(Chunk, Packed) error) error
	// Batches, if set, is how many calls of Fetch may be under way, and BatchSize how many chunks each may ask for.
	Batches, BatchSize int
	// Withheld, if set, is true for a chunk that the supplier must give although the node has it.
	Withheld func(Addr) (bool, error)
	// Progress, if set, is told after each batch how many chunks have come, and how many are known of.
	Progress func(done, known uint64)
}

// Either returns a Getter that asks second for what first cannot give.
func Either(first, second Getter) Getter { return either{first, second} }

type either struct{ first, second Getter }

func (e either) Get(ctx context.Context, addr Addr) ([]byte, error) {
	return e.GetInto(ctx, addr, nil)
}

func (e either) GetInto(ctx context.Context, addr Addr, buf []byte) ([]byte, error) {
	data, err := GetInto(ctx, e.first, addr, buf)
	if err == nil {
		return data, nil
	}
	data, secondErr := GetInto(ctx, e.second, addr, buf)
	if secondErr != nil && !IsMissing(err) {
		return nil, errors.Join(err, secondErr)
	}
	return data, secondErr
}
