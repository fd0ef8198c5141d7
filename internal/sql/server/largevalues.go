package server

import (
	"context"
	"runtime/debug"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

const (
	// largeBytes is the size from which a value, or a batch of rows, is counted.
	largeBytes = 128 << 10
	// largeValuesPart is the part of the memory limit that they may have. Each is in memory about three times.
	largeValuesPart = 8
	// stallPatience is how long a client that has stopped reading keeps memory for which another waits.
	stallPatience = 2 * time.Second
	roomPatience  = 10 * time.Second
	stallCheck    = 100 * time.Millisecond
)

// largeValues bounds the memory of the large values that all clients are reading. A statement waits for room before it
// loads one, since stopping it afterwards frees nothing while its client does not read. The zero value is ready to use.
type largeValues struct {
	mu    sync.Mutex
	held  map[*socket]int64
	total int64
	freed parallel.Signal
}

// await returns once the client may load a value of a size. A statement is taken to need one value at a time.
func (l *largeValues) await(ctx context.Context, client *socket, size int64) error {
	if size < largeBytes {
		return nil
	}
	for began := time.Now(); time.Since(began) < roomPatience; {
		freed := l.try(client, size)
		if freed == nil {
			return nil
		}
		select {
		case <-freed:
		case <-time.After(stallCheck):
			l.cutStalled()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return limits.ErrMemory
}

// try returns nil if the client has the room, and otherwise a channel to wait on. Who waits holds nothing, so no two
// wait for each other.
func (l *largeValues) try(client *socket, size int64) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held[client] >= size {
		return nil
	}
	l.set(client, 0)
	if l.total == 0 || l.total+size <= debug.SetMemoryLimit(-1)/largeValuesPart {
		l.set(client, size)
		return nil
	}
	return l.freed.Next()
}

// count notes memory that the client has already, such as a row of many values.
func (l *largeValues) count(client *socket, size int64) {
	if size >= largeBytes {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.set(client, max(size, l.held[client]))
	}
}

func (l *largeValues) release(client *socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.set(client, 0)
}

func (l *largeValues) set(client *socket, size int64) {
	if size < l.held[client] {
		l.freed.Raise()
	}
	l.total += size - l.held[client]
	if l.held == nil {
		l.held = make(map[*socket]int64)
	}
	l.held[client] = size
	if size == 0 {
		delete(l.held, client)
	}
}

func (l *largeValues) cutStalled() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for client := range l.held {
		if client.stalledFor() > stallPatience {
			client.cut()
		}
	}
}
