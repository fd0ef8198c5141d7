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
const maxBulkHelpers = 11

// helpers counts the helping goroutines of all calls, since they share the process's cores.
var helpers atomic.Int64

// Ways is the most goroutines that one call of Each uses.
func Ways() int { return min(runtime.GOMAXPROCS(0), 1+maxHelpers) }

// BulkWays is the most goroutines that one call of EachInBulk uses.
func BulkWays() int { return min(runtime.GOMAXPROCS(0), 1+maxBulkHelpers) }

// Each calls do for 0 to n-1, in any order and perhaps several at once, and returns one of its errors or panics.
// The caller works too, and waits only for calls that have begun: where no core is free it does all of them itself.
func Each(n int, do func(i int) error) error { return each(n, maxHelpers, do) }

// EachInBulk is Each on more cores, for calls that take long.
func EachInBulk(n int, do func(i int) error) error { return each(n, maxBulkHelpers, do) }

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
	// recruited is how many helpers the caller has started, up to mostHelpers.
	recruited, mostHelpers int64
}

// recruit starts helpers, as far as there are cores and calls left for them.
func (j *job) recruit() {
	for ; j.recruited < min(j.n-j.taken.Load()-1, j.mostHelpers); j.recruited++ {
		if helpers.Add(1) >= int64(runtime.GOMAXPROCS(0)) {
			helpers.Add(-1)
			return
		}
		go func() {
			defer helpers.Add(-1)
			for j.next() {
			}
		}()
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
