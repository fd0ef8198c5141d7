// Package agenda orders what a simulation has yet to do: by time, and at equal times first come, first served.
package agenda

import (
	"container/heap"
	"time"
)

// Agenda is empty when it is zero.
type Agenda struct {
	events events
	added  uint64
}

// Add schedules do.
func (a *Agenda) Add(at time.Duration, do func()) {
	a.added++
	heap.Push(&a.events, event{at: at, order: a.added, do: do})
}

// Added counts all calls of Add.
func (a *Agenda) Added() uint64 { return a.added }

// Due reports whether anything is scheduled at or before a time.
func (a *Agenda) Due(by time.Duration) bool { return len(a.events) > 0 && a.events[0].at <= by }

// Next is the time of the earliest event, or latest if none is due by then.
func (a *Agenda) Next(latest time.Duration) time.Duration {
	if a.Due(latest) {
		return a.events[0].at
	}
	return latest
}

// Take removes the earliest event. There must be one.
func (a *Agenda) Take() (at time.Duration, do func()) {
	next := heap.Pop(&a.events).(event)
	return next.at, next.do
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

// events implements heap.Interface.
type events []event

func (q events) Len() int      { return len(q) }
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *events) Push(e any)   { *q = append(*q, e.(event)) }

func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *events) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
