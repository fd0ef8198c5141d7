package workload

import (
	"context"
	"fmt"
	"sync"

	"github.com/relaychain/relaychain/internal/history"
)

const lastWrite = "@@relaychain_last_write"

// Write sends one write to a node, records it, and returns it with its answer. A commit gets its token here.
func (r *Run) Write(ctx context.Context, node string, w history.Write) history.Write {
	return r.write(ctx, r.node(node), w, habits{})
}

func (r *Run) writeAnywhere(ctx context.Context, turn int, w history.Write) history.Write {
	voters := r.voters()
	return r.write(ctx, voters[turn%len(voters)], w, habits{})
}

// habits say what a client does around a write.
type habits struct {
	// think, if set, makes it a transaction, and is called before COMMIT.
	think func()
	// confirmed, if set, is given the session once the write has a position.
	confirmed func(*session, history.Write)
}

// write sends w once.
func (r *Run) write(ctx context.Context, n *node, w history.Write, client habits) history.Write {
	if w.Op == history.Commit {
		w.Token = history.Token(r.token.Add(1))
	}
	w.Outcome = history.Refused // until it is sent
	call := r.recorder.Now()
	record := sync.OnceFunc(func() {
		r.recorder.Add(history.Event{Node: n.Name, Call: call, Write: &w})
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
		w.Error = err.Error()
	}
	record()
	return w
}

func (r *Run) statement(w history.Write) (string, []any) {
	switch w.Op {
	case history.Create:
		return "CALL dolt_branch(?, ?)", []any{w.Branch, w.Target}
	case history.Force:
		return "CALL dolt_branch('-f', ?, ?)", []any{w.Branch, w.Target}
	case history.Reset:
		return fmt.Sprintf("CALL %s.dolt_reset('--hard', ?)", r.qualified(w.Branch)), []any{w.Target}
	case history.Delete:
		return "CALL dolt_branch('-D', ?)", []any{w.Branch}
	case history.Rename:
		return "CALL dolt_branch('-m', ?, ?)", []any{w.Branch, w.NewName}
	default:
		return fmt.Sprintf("UPDATE %s.cells SET token = ?, padding = ?, label = ? WHERE id = ?", r.qualified(w.Branch)),
			[]any{int64(w.Token), padding(w.Cell, w.Token), label(w.Cell, w.Token), w.Cell}
	}
}

func (r *Run) qualified(branch string) string { return "`" + r.Database() + "/" + branch + "`" }

// writeOutcome takes the server at its word: every error of its own but one means that nothing happened.
func writeOutcome(err error) history.Outcome {
	if err == nil {
		return history.OK
	}
	switch errorCode(err) {
	case 0, codeUnknown:
		return history.Unknown
	case codeMissing:
		return history.Missing
	case codeExists:
		return history.Exists
	default:
		return history.Refused
	}
}
