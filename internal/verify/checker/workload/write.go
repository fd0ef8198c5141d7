package workload

import (
	"context"
	"fmt"
	"sync"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

const lastWrite = "@@relaychain_last_write"

// Write sends one write to a node, records it, and returns it with its answer. A commit gets its token here.
func (r *Run) Write(ctx context.Context, node string, w checker.Write) checker.Write {
	return r.write(ctx, r.node(node), w, habits{})
}

func (r *Run) writeAnywhere(ctx context.Context, turn int, w checker.Write) checker.Write {
	return r.write(ctx, r.voterInTurn(turn), w, habits{})
}

func (r *Run) voterInTurn(turn int) *node {
	voters := r.voters()
	return voters[turn%len(voters)]
}

// habits say what a client does around a write.
type habits struct {
	// think, if set, makes it a transaction, and is called before COMMIT.
	think func()
	// confirmed, if set, is given the session once the write has a position.
	confirmed func(*session, checker.Write)
}

// write sends w once.
func (r *Run) write(ctx context.Context, n *node, w checker.Write, client habits) checker.Write {
	if w.Op == checker.Commit {
		w.Token = checker.Token(r.token.Add(1))
	}
	w.Outcome = checker.Refused // until it is sent
	call := r.recorder.Now()
	record := sync.OnceFunc(func() {
		r.recorder.Add(checker.Event{Node: n.Name, Call: call, Write: &w})
		r.confirmed.raise(w.Position)
	})
	err := n.session(ctx, func(s *session) error {
		before, err := s.position(lastWrite)
		if err != nil {
			return err
		}
		statement, args := r.statement(w)
		if client.think != nil {
			if w.Base, err = s.begin(); err != nil {
				return err
			}
			if err := s.exec(statement, args...); err != nil {
				return err
			}
			client.think()
			statement, args = "COMMIT", nil
		}
		err = s.exec(statement, args...)
		if w.Outcome = writeOutcome(err); err != nil {
			return err
		}
		after, err := s.position(lastWrite)
		if err == nil && after != before {
			w.Position = after
			record()
			if client.confirmed != nil {
				client.confirmed(s, w)
			}
		}
		return err
	})
	if err != nil {
		w.Error, w.Declined = err.Error(), declined(err)
	}
	record()
	return w
}

func (r *Run) statement(w checker.Write) (string, []any) {
	switch w.Op {
	case checker.Create:
		return "CALL dolt_branch(?, ?)", []any{w.Branch, w.Target}
	case checker.Force:
		return "CALL dolt_branch('-f', ?, ?)", []any{w.Branch, w.Target}
	case checker.Reset:
		return fmt.Sprintf("CALL %s.dolt_reset('--hard', ?)", r.qualified(w.Branch)), []any{w.Target}
	case checker.Delete:
		return "CALL dolt_branch('-D', ?)", []any{w.Branch}
	case checker.Rename:
		return "CALL dolt_branch('-m', ?, ?)", []any{w.Branch, w.NewName}
	default:
		return fmt.Sprintf("UPDATE %s.cells SET token = ?, padding = ?, label = ? WHERE id = ?", r.qualified(w.Branch)),
			[]any{int64(w.Token), padding(w.Cell, w.Token), label(w.Cell, w.Token), w.Cell}
	}
}

func (r *Run) qualified(branch string) string { return "`" + r.Database() + "/" + branch + "`" }

// declined reports whether an error is about the write itself, and not about the cluster's ability to take it.
func declined(err error) bool {
	switch errorCode(err) {
	case codeExists, codeMissing, codeDuplicate, codeClash, codeDenied, codeNoParent:
		return true
	}
	return false
}

// writeOutcome takes the server at its word: every error of its own but one means that nothing happened.
func writeOutcome(err error) checker.Outcome {
	if err == nil {
		return checker.OK
	}
	switch errorCode(err) {
	case 0, codeUnknown:
		return checker.Unknown
	case codeMissing:
		return checker.Missing
	case codeExists:
		return checker.Exists
	default:
		return checker.Refused
	}
}
