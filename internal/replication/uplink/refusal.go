package uplink

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/store"
)

// code stands for a sentinel on the wire.
type code uint8

// sentinels are those that a follower acts on. A code keeps its meaning for good.
var sentinels = map[code]error{
	1:  repo.ErrUnknownOutcome,
	2:  repo.ErrUnavailable,
	3:  repo.ErrStale,
	4:  repo.ErrMirrored,
	5:  repo.ErrTooLarge,
	6:  reflog.ErrVoidOrigin,
	7:  reflog.ErrVoidLocks,
	8:  reflog.ErrInvalid,
	9:  reflog.ErrNoChange,
	10: reflog.ErrNoDatabase,
	11: reflog.ErrDatabaseExists,
	12: access.ErrDenied,
	13: access.ErrFull,
	14: access.ErrLimit,
	15: context.Canceled,
	16: memory.ErrShort,
}

// refusal is a voter's error. It matches the same sentinels and conflicts, so that a client gets the same error number
// as it would there.
type refusal struct {
	// Message is only shown.
	Message  string
	Codes    []code
	Conflict *reflog.ConflictError
	Twin     *reflog.TwinError
	Missing  *chunk.MissingError
	Coded    *repo.CodedError
	// Troubled says that the cause is the voter's state and not the errand, so that another voter may do it.
	Troubled bool
	// voter is its address, which the follower fills in.
	voter string
}

// troubles must not reach the follower as they are, or it would take the voter's disk for its own.
var troubles = []error{repo.ErrUnavailable, store.ErrCorrupt, store.ErrClosed, store.ErrNotWhole, memory.ErrShort}

func isTrouble(err error) bool {
	_, ofSystem := errors.AsType[syscall.Errno](err)
	return ofSystem || disk.IsUnusable(err) || slices.ContainsFunc(troubles, func(trouble error) bool { return errors.Is(err, trouble) })
}

func refusalOf(err error) *refusal {
	if err == nil {
		return nil
	}
	r := &refusal{Message: err.Error(), Troubled: isTrouble(err)}
	for c, sentinel := range sentinels {
		if errors.Is(err, sentinel) {
			r.Codes = append(r.Codes, c)
		}
	}
	r.Conflict, _ = errors.AsType[*reflog.ConflictError](err)
	r.Twin, _ = errors.AsType[*reflog.TwinError](err)
	r.Missing, _ = errors.AsType[*chunk.MissingError](err)
	r.Coded, _ = errors.AsType[*repo.CodedError](err)
	return r
}

func (r *refusal) Error() string { return r.Message }

// Unwrap leaves out unknown codes.
func (r *refusal) Unwrap() (causes []error) {
	for _, c := range r.Codes {
		if sentinel, known := sentinels[c]; known {
			causes = append(causes, sentinel)
		}
	}
	if r.Troubled {
		causes = append(causes, repo.ErrUnavailable)
	}
	if r.Conflict != nil {
		causes = append(causes, r.Conflict)
	}
	if r.Twin != nil {
		causes = append(causes, r.Twin)
	}
	if r.Missing != nil {
		causes = append(causes, r.Missing)
	}
	if r.Coded != nil {
		causes = append(causes, &repo.CodedError{Number: r.Coded.Number, State: r.Coded.State, Cause: errors.New(r.Message)})
	}
	return causes
}

// err is nil if the voter did the errand.
func (r reply) err() error {
	if r.Refusal == nil {
		return nil
	}
	return r.Refusal
}
