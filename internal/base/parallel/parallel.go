// Package parallel runs a loop on the cores that would otherwise be idle, and has the ways in which goroutines wait.
package parallel

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
)

// maxHelpers bounds the goroutines that help the caller of Each. More would seldom pay, as each is slow to wake.
const maxHelpers = 3

// maxBulkHelpers is that bound for EachInBulk, whose pieces each take milliseconds or more.
const maxBulkHelpers = 19

// One core in sparedPart gets no helper. While it is idle it hears the network at once, and long work need not take turns.
const sparedPart = 8

// helpers counts the helping goroutines of all calls, since they share the process's cores.
var helpers atomic.Int64

// Ways is the most goroutines that one call of Each uses.
func Ways() int { return min(runtime.GOMAXPROCS(0), 1+maxHelpers) }

// BulkWays is the most goroutines that one call of EachInBulk uses.
func BulkWays() int { return min(runtime.GOMAXPROCS(0), 1+maxBulkHelpers) }

// Each calls do for 0 to n-1, in any order and perhaps several at once, and returns one of its errors or panics.
// The caller works too, and waits only for calls that have begun: where no core is free it does all of them itself.
func Each(n int, do func(i int) error) error { return each(n, maxHelpers, do) }

// All is Each for different calls.
func All(calls ...func() error) error {
	return Each(len(calls), func(i int) error { return calls[i]() })
}

// EachInBulk is Each on more cores, for calls that take long.
func EachInBulk(n int, do func(i int) error) error { return each(n, maxBulkHelpers, do) }

// InShares is EachInBulk for items that are too quick to be handed out singly. Each call takes those from first up to end.
// It uses at most one core for each worthACore of them.
func InShares(n, worthACore int, do func(first, end int) error) error {
	const sharesPerWay = 8 // so that a core which begins late, or meets slow items, takes fewer
	ways := min(n/worthACore, 1+maxBulkHelpers)
	if ways <= 1 {
		return do(0, n)
	}
	shares := min(n, sharesPerWay*ways)
	return each(shares, int64(ways-1), func(i int) error { return do(i*n/shares, (i+1)*n/shares) })
}

func each(n int, mostHelpers int64, do func(i int) error) error {
	j := &job{n: int64(n), mostHelpers: mostHelpers, do: do}
	j.unfinished.Add(n)
	j.recruit()
	for j.next() {
		j.recruit() // another call may have let its helpers go meanwhile
	}
	j.unfinished.Wait()
	if failure := j.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

type job struct {
	n          int64
	do         func(int) error
	taken      atomic.Int64
	unfinished sync.WaitGroup
	failure    atomic.Pointer[error]
	// recruited is how many helpers have been started, up to mostHelpers. coming counts the goroutines that are on their
	// way to a call.
	recruited, coming atomic.Int64
	mostHelpers       int64
	// cores is how many all calls may use. It is zero until a helper is wanted, since asking takes a lock.
	cores int64
}

// recruit starts helpers, as far as there are cores and calls left for them. Its caller is about to take a call too.
func (j *job) recruit() {
	if j.recruited.Load() < j.mostHelpers {
		j.coming.Add(1)
		j.recruitAndArrive()
	}
}

func (j *job) recruitAndArrive() {
	defer j.coming.Add(-1)
	for {
		count := j.recruited.Load()
		if count == j.mostHelpers || j.taken.Load()+j.coming.Load() >= j.n {
			return
		} else if j.cores == 0 {
			all := int64(runtime.GOMAXPROCS(0))
			j.cores = all - all/sparedPart
		}
		if helpers.Add(1) >= j.cores {
			helpers.Add(-1)
			return
		}
		if j.recruited.CompareAndSwap(count, count+1) {
			j.coming.Add(1)
			Go(j.help)
		} else {
			helpers.Add(-1)
		}
	}
}

// help begins by recruiting too, since waking a thread takes 20 µs in a virtual machine.
func (j *job) help() {
	defer helpers.Add(-1)
	for j.recruitAndArrive(); j.next(); {
		j.recruit()
	}
}

// next makes one call, and reports whether there was one left.
func (j *job) next() bool {
	i := j.taken.Add(1) - 1
	if i >= j.n {
		return false
	}
	defer j.unfinished.Done()
	if err := j.call(int(i)); err != nil {
		failure := err
		j.failure.CompareAndSwap(nil, &failure)
	}
	return true
}

// call turns a panic into an error. On a helper it would end the process, where it should fail only one statement.
func (j *job) call(i int) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("internal error: %v", cause)
		}
	}()
	return j.do(i)
}
