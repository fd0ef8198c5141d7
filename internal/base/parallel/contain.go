package parallel

import (
	"fmt"
	"log/slog"
	"runtime/debug"
)

// Contain turns a panic in the work for one request into its error. net/http does so only on a handler's own goroutine.
func Contain(logger *slog.Logger, work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			logger.Error("a request panicked", "cause", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("internal error: %v", cause)
		}
	}()
	return work()
}
