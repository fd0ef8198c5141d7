package server

import (
	"strings"
	"time"
)

// loggedBytes is how much of a slow statement is logged.
const loggedBytes = 1 << 10

// noteTime counts how long a statement took, with the sending of its rows, and logs a slow one.
func (c *client) noteTime(text string, took time.Duration, err error) {
	c.server.times.Observe(took)
	options := &c.server.options
	if options.SlowQuery == nil {
		return
	}
	if slow := options.SlowQuery(); slow == 0 || took <= slow {
		return
	}
	c.socket.counters.add(slowQueries, 1)
	if len(text) > loggedBytes {
		text = strings.ToValidUTF8(text[:loggedBytes], "") + "..."
	}
	options.Logger.Warn("slow query", "took", took, "user", c.user, "client", c.socket.RemoteAddr().String(),
		"connection", c.id, "database", c.session.GetCurrentDatabase(), "failed", err != nil, "statement", text)
}
