package turns_test

import (
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/turns"
)

// crowd is tasks that work until the test ends, on one processor. The tests count their turns, and measure no time.
type crowd struct {
	running sync.WaitGroup
	last    atomic.Pointer[turns.Task]
	turns   atomic.Int64
}

func newCrowd(t *testing.T) *crowd {
	c, before := &crowd{}, runtime.GOMAXPROCS(1)
	t.Cleanup(func() {
		c.running.Wait()
		runtime.GOMAXPROCS(before)
	})
	return c
}

// add starts a task, which calls atTurn whenever it follows another.
func (c *crowd) add(ctx context.Context, task *turns.Task, atTurn func()) {
	c.running.Go(func() {
		for ctx := turns.With(ctx, task); turns.Step(ctx) == nil; {
			if c.last.Swap(task) != task {
				c.turns.Add(1)
				atTurn()
			}
		}
	})
}

func TestWhatArrivesFromTheNetworkPassesAllTasks(t *testing.T) {
	const tasks = 32
	in, out, err := os.Pipe()
	require.NoError(t, err)
	defer in.Close()
	defer out.Close()
	c := newCrowd(t)
	var wanted atomic.Bool
	var sentAt atomic.Int64
	for range tasks {
		c.add(t.Context(), new(turns.Task), func() {
			if wanted.Swap(false) {
				sentAt.Store(c.turns.Load())
				_, _ = out.WriteString("x")
			}
		})
	}
	waited := make([]int64, 51)
	for i := range waited {
		wanted.Store(true)
		_, err := in.Read(make([]byte, 1))
		require.NoError(t, err)
		waited[i] = c.turns.Load() - sentAt.Load()
	}
	slices.Sort(waited)
	assert.Less(t, waited[len(waited)/2], int64(tasks/4))
}

func TestATaskThatBlocksKeepsNoOtherFromItsTurn(t *testing.T) {
	const tasks = 32
	c := newCrowd(t)
	var arrived, left sync.WaitGroup
	arrived.Add(tasks)
	for range tasks {
		left.Add(1)
		c.running.Go(func() {
			defer left.Done()
			assert.NoError(t, turns.Join(turns.With(t.Context(), new(turns.Task))))
			arrived.Done()
			arrived.Wait()
		})
	}
	left.Wait()
}

func TestAUserGainsNothingByHavingMoreTasks(t *testing.T) {
	const tasks, rounds = 32, 100
	c := newCrowd(t)
	for range tasks {
		c.add(t.Context(), &turns.Task{User: "greedy"}, func() {})
	}
	done, had := make(chan int64, 1), 0
	c.add(t.Context(), &turns.Task{User: "modest"}, func() {
		if had++; had == rounds {
			done <- c.turns.Load()
		}
	})
	assert.Less(t, <-done, int64(rounds*tasks/4))
}

func TestTasksAreShedOnlyFromTheUserWhoHasTooMany(t *testing.T) {
	const taken, tasks = 128, 140
	c := newCrowd(t)
	shed := make(chan string, tasks+1)
	start := func(user string, atTurn func()) {
		ctx, cancel := context.WithCancel(t.Context())
		t.Cleanup(cancel)
		c.add(ctx, &turns.Task{User: user, Shed: func() { shed <- user; cancel() }}, atTurn)
	}
	for range tasks {
		start("greedy", func() {})
	}
	require.Equal(t, "greedy", <-shed)
	isLong, had := make(chan struct{}), 0
	start("modest", func() {
		if had++; had == 50 {
			close(isLong)
		}
	})
	for count := 1; ; count++ {
		select {
		case user := <-shed:
			require.Equal(t, "greedy", user)
		case <-isLong:
			assert.LessOrEqual(t, count, tasks-taken/2)
			return
		}
	}
}
