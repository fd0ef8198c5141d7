package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/relaychain/relaychain/internal/model/access"
)

func refusal(code int, format string, args ...any) *Error {
	return &Error{Status: code, Message: fmt.Sprintf(format, args...)}
}

// Document serves what get returns as JSON. An error that is not an *Error is the server's own fault.
func Document[Reply any](get func(*http.Request) (Reply, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply, err := get(r)
		// The node may have learnt of the user's removal while get waited for it to catch up.
		if rights, needed := r.Context().Value(rightsKey{}).(func() *access.Rights); needed && rights().Role == access.None {
			err = refusal(http.StatusUnauthorized, "access denied: the user was removed, or has a new password")
		}
		if err != nil {
			refuse(w, err)
		} else {
			answer(w, http.StatusOK, reply)
		}
	})
}

// Call serves a short request whose body is JSON, and answers as Document does.
func Call[Request, Reply any](run func(*http.Request, Request) (Reply, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, err := readRequest[Request](w, r)
		if err != nil {
			refuse(w, err)
			return
		}
		Document(func(r *http.Request) (Reply, error) { return run(r, request) }).ServeHTTP(w, r)
	})
}

func refuse(w http.ResponseWriter, err error) {
	e, ok := errors.AsType[*Error](err)
	if !ok {
		e = refusal(http.StatusInternalServerError, "%v", err)
	}
	answer(w, e.Status, e)
}

func answer[Reply any](w http.ResponseWriter, code int, reply Reply) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(idleTimeout))
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(reply) // fails only if the client has gone
}
