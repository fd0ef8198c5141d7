// Package specimens has tests for replay_test.go to run. Some fail on purpose.
package specimens

import (
	"context"
	crand "crypto/rand"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var garbage []byte

// TestEverySourceOfChance lets each of them decide when a goroutine wakes, and so show in the trace.
func TestEverySourceOfChance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		closed, keys := make(chan struct{}), map[int]bool{}
		close(closed)
		for i := range 100 {
			keys[i] = true
		}
		ctx, cancel := context.WithCancel(t.Context())
		var all sync.WaitGroup
		var turn time.Duration
		shift := len(os.Getenv("PADDING")) % 7 // it changes only addresses
		for key := range keys {
			for range shift {
				_, unused := context.WithCancel(context.Background())
				unused()
			}
			child, stop := context.WithCancel(ctx)
			all.Go(func() {
				defer stop()
				<-child.Done()
				timers := [2]*time.Timer{time.NewTimer(time.Hour), time.NewTimer(time.Hour)}
				soon, late := timers[shift%2], timers[1-shift%2]
				soon.Reset(time.Second)
				channels := [2]chan int{make(chan int), make(chan int)}
				twice, never := channels[shift%2], channels[1-shift%2]
				time.AfterFunc(time.Minute, func() { close(twice) })
				select {
				case <-soon.C:
				case <-late.C:
				}
				turn++
				wait := turn * time.Duration(key)
				select {
				case <-never:
				case <-twice:
				case <-twice:
					wait *= 2
				}
				time.Sleep(wait)
				select {
				case <-closed:
				case <-closed:
					time.Sleep(time.Duration(crand.Text()[0]) + rand.N(time.Second))
				}
				garbage = make([]byte, 4<<20)
			})
		}
		synctest.Wait()
		cancel()
		all.Wait()
	})
}

func TestPasses(t *testing.T) { t.Log("all is well") }

func TestSkips(t *testing.T) { t.Skip("for a reason") }

func TestFails(t *testing.T) {
	t.Run("below", func(t *testing.T) { t.Error("with the seed", os.Getenv("RAPID_SEED")) })
}

func TestCrashes(t *testing.T) {
	go panic("in a goroutine")
	<-t.Context().Done()
}
