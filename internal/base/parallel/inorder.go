package parallel

import "sync/atomic"

// maxPreparers bounds the helpers of InOrder. With so many, finishing is the slower half.
const maxPreparers = 11

// InOrder calls finish for 0 to n-1 on the caller's goroutine, until that fails. Before each it calls prepare, which
// idle cores do ahead of their turn. A panic in prepare only ends that call. No call outlives InOrder.
func InOrder(n int, prepare func(i int), finish func(i int) error) error {
	var stopped atomic.Bool
	prepared := make([]chan struct{}, n)
	for i := range prepared {
		prepared[i] = make(chan struct{})
	}
	j := &job{n: int64(n), mostHelpers: int64(min(n/2, maxPreparers)), do: func(i int) error {
		defer close(prepared[i])
		if !stopped.Load() {
			prepare(i)
		}
		return nil
	}}
	j.unfinished.Add(n)
	defer func() {
		for stopped.Store(true); j.next(); {
		}
		j.unfinished.Wait()
	}()
	for i, done := range prepared {
		for j.recruit(); !IsClosed(done) && j.next(); {
		}
		<-done
		if err := finish(i); err != nil {
			return err
		}
	}
	return nil
}
