package parallel

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func withCrew(t testing.TB) {
	UseCrew()
	t.Cleanup(func() { crew.Store(nil) })
}

func TestACrewMakesEachCallOnce(t *testing.T) {
	withCrew(t)
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for round := range 500 {
				var calls [6][6]int
				assert.NoError(t, EachInBulk(len(calls), func(i int) error {
					return Each(len(calls[i]), func(j int) error { calls[i][j]++; return nil })
				}))
				for _, row := range calls {
					assert.Equal(t, [...]int{1, 1, 1, 1, 1, 1}, row)
				}
				if round%100 == 0 {
					runtime.GC() // which must not wait for those who sleep
				}
			}
		})
	}
	callers.Wait()
}

func TestWorkOfACrewMayBlockAndHasAllCores(t *testing.T) {
	withCrew(t)
	allowed := affinity(mainThread)
	for range 100 {
		var begun, ended sync.WaitGroup
		var confined atomic.Bool
		count := allowed.Count() + 2
		begun.Add(count)
		ended.Add(count)
		for range count {
			Go(func() {
				defer ended.Done()
				confined.CompareAndSwap(false, affinity(unix.Gettid()) != allowed)
				begun.Done()
				begun.Wait()
			})
		}
		ended.Wait()
		require.False(t, confined.Load())
	}
}

func TestAThreadTakesUpTheCoresThatItsProcessIsGivenWhileItSleeps(t *testing.T) {
	cores, all := allowedCores(), affinity(mainThread)
	if len(cores) < 2 {
		t.Skip("it needs two cores")
	}
	var fewer unix.CPUSet
	fewer.Set(cores[1])
	var others sync.WaitGroup
	var try func()
	try = func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		thread := unix.Gettid()
		if thread == mainThread {
			others.Go(try)
			others.Wait()
			return
		}
		for i, given := range []unix.CPUSet{fewer, all} {
			assert.NoError(t, unix.SchedSetaffinity(thread, &all))
			b := &bed{core: cores[i]}
			var ringer sync.WaitGroup
			ringer.Go(func() {
				var only unix.CPUSet
				only.Set(b.core)
				assert.Eventually(t, func() bool { return affinity(thread) == only }, time.Minute, time.Millisecond)
				assert.NoError(t, unix.SchedSetaffinity(mainThread, &given))
				b.ring()
			})
			b.await()
			ringer.Wait()
			assert.Equal(t, given, affinity(thread))
		}
	}
	try()
}

func TestAHandThatBeginsLateRests(t *testing.T) {
	h, worked := new(hand), make(chan struct{})
	longAgo := time.Since(processStart) - 2*lateAfter
	for range 2 { // the first call only starts it
		require.Eventually(t, func() bool { return h.hire(longAgo) }, time.Minute, time.Millisecond)
		h.give(func() { worked <- struct{}{} }, longAgo)
		<-worked
	}
	require.Eventually(t, func() bool { return !h.busy.Load() }, time.Minute, time.Millisecond)
	require.False(t, h.hire(longAgo+restFor))
	require.True(t, h.hire(time.Since(processStart)+restFor))
}

func TestEachCallGetsACoreHoweverSoonTheFirstHelpersBegin(t *testing.T) {
	const calls = 12
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(64))
	withCrew(t)
	for range 200 {
		var begun atomic.Int32
		all := make(chan struct{})
		require.NoError(t, EachInBulk(calls, func(int) error {
			if begun.Add(1) == calls {
				close(all)
			} else if !AwaitFor(t.Context(), all, 10*time.Second) {
				return errors.New("a call had to wait for another")
			}
			return nil
		}))
	}
}

// BenchmarkBurst times about 10 ms of work that begins on idle cores.
func BenchmarkBurst(b *testing.B) {
	burst := func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			time.Sleep(10 * time.Millisecond)
			b.StartTimer()
			_ = EachInBulk(100, func(i int) error {
				for range 80_000 {
					i = i*i + 1
				}
				runtime.KeepAlive(i)
				return nil
			})
		}
	}
	b.Run("goroutines", burst)
	withCrew(b)
	b.Run("crew", burst)
}

func TestWorkIsCutIntoFewerPartsWhileHandsRest(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	require.Equal(t, BulkWays(), ReadyWays(), "without a crew")
	hands := make([]hand, 32)
	crew.Store(&hands)
	defer crew.Store(nil)
	require.Equal(t, BulkWays(), ReadyWays())
	for i := range 12 {
		hands[i].busy.Store(true)
		hands[12+i].restsUntil.Store(int64(time.Since(processStart) + time.Hour))
	}
	require.Equal(t, 8, ReadyWays())
	for i := range hands {
		hands[i].busy.Store(true)
	}
	require.Equal(t, Ways(), ReadyWays())
}
