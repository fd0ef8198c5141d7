// Package linequeue keeps the reader of a program's log from holding the program up. Lines are logged under locks, and
// a write to a pipe blocks for as long as nobody reads it.
package linequeue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// Queue passes lines to a writer in order, and drops those for which it has no room.
type Queue struct {
	out    io.Writer
	limit  int
	notice func(dropped uint64)

	mu    sync.Mutex
	lines [][]byte
	// size counts the bytes in lines. The first stays there while it is being written.
	size int
	// drained is nil unless a goroutine is writing, which closes it when no line is left.
	drained chan struct{}
	// untold is the part of dropped that notice has yet to hear of.
	dropped, untold uint64
}

// New returns a queue of up to limit bytes. Once out takes lines again after some were lost, it calls notice, which may
// write to the queue.
func New(out io.Writer, limit int, notice func(dropped uint64)) *Queue {
	return &Queue{out: out, limit: limit, notice: notice}
}

// Write takes one whole line, as a slog.Handler gives it. It neither blocks nor fails.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.size > 0 && q.size+len(line) > q.limit {
		q.dropped, q.untold = q.dropped+1, q.untold+1
		return len(line), nil
	}
	q.lines, q.size = append(q.lines, bytes.Clone(line)), q.size+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *Queue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 {
		line := q.lines[0]
		q.mu.Unlock()
		_, err := q.out.Write(line)
		q.mu.Lock()
		q.lines[0] = nil
		q.lines, q.size = q.lines[1:], q.size-len(line)
		if err != nil {
			q.dropped, q.untold = q.dropped+1, q.untold+1
		} else if untold := q.untold; untold > 0 && q.size <= q.limit/2 { // so that the notice has room
			q.untold = 0
			q.mu.Unlock()
			q.notice(untold)
			q.mu.Lock()
		}
	}
	close(q.drained)
	q.drained = nil
}

// Dropped counts the lines that found no room, or that the writer refused.
func (q *Queue) Dropped() uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.dropped
}

// Flush waits until the queue is empty, for at most patience.
func (q *Queue) Flush(patience time.Duration) {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(patience):
		}
	}
}
