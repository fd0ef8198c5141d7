package httpapi

import "time"

const (
	maxWait     = time.Minute
	idleTimeout = time.Minute
	maxBody     = 64 << 10
)

type readiness struct{}
