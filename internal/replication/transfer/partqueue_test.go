package transfer

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestPartsOfAnySizeAreTakenInOrderUntilOneFails(t *testing.T) {
	const sound = 500
	taken, failure := 0, errors.New("damaged")
	q := newPartQueue(func(body []byte) error {
		assert.Equal(t, len(body), bytes.Count(body, []byte{byte(taken)}))
		if taken++; taken > sound {
			return failure
		}
		return nil
	})
	session, ctx := errgroup.WithContext(t.Context())
	session.Go(func() error { return q.run(ctx) })
	session.Go(func() (err error) {
		random, buffer := rand.New(rand.NewPCG(1, 1)), []byte(nil)
		for i := 0; err == nil; i++ {
			size := 1 + random.IntN(longestQueued+leastQueued)
			buffer, err = q.add(ctx, append(buffer[:0], bytes.Repeat([]byte{byte(i)}, size)...))
			if i%50 == 0 && err == nil && q.settle(ctx) == nil {
				assert.Equal(t, i+1, taken)
			}
		}
		return err
	})
	require.ErrorIs(t, session.Wait(), failure)
	require.Equal(t, sound+1, taken)
}
