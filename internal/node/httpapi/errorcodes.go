package httpapi

import (
	"errors"

	"github.com/relaychain/relaychain/internal/model/access"
)

// errorCode stands for a sentinel in the answer to an operation. It keeps its meaning for good.
type errorCode string

// sentinels are those that a command acts on.
var sentinels = map[errorCode]error{"account_ended": access.ErrEnded}

// codeOf is empty for any other error.
func codeOf(err error) errorCode {
	for code, sentinel := range sentinels {
		if errors.Is(err, sentinel) {
			return code
		}
	}
	return ""
}

// operationError is that of a node. Its message is only shown.
type operationError struct {
	message string
	code    errorCode
}

func (e *operationError) Error() string { return e.message }

func (e *operationError) Unwrap() error { return sentinels[e.code] }
