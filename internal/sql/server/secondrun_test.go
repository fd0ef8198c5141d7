package server

import (
	"context"
	"testing"

	"github.com/relaychain/relaychain/internal/model/repo"
)

// scriptedNode runs the next of its steps, if there is one, whenever it has opened a view.
type scriptedNode struct {
	repo.Node
	steps chan func() error
}

func (n scriptedNode) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	view, err := n.Node.Read(ctx, need)
	if err != nil {
		return nil, err
	}
	select {
	case step := <-n.steps:
		if err := step(); err != nil {
			view.Release()
			return nil, err
		}
	default:
	}
	return view, nil
}

func TestAStatementThatCannotRunAgainSaysWhyAndReportsNoClash(t *testing.T) {
	node := scriptedNode{newNode(t), make(chan func() error, 2)}
	client, rival := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node.Node}).connect("db")
	client.must("CREATE TABLE counters (id INT PRIMARY KEY, n INT)", "INSERT INTO counters VALUES (1, 0)")
	node.steps <- func() error {
		_, err := rival.ExecContext(t.Context(), "UPDATE counters SET n = n + 10")
		return err
	}
	node.steps <- func() error { return repo.ErrUnavailable }

	client.refused("UPDATE counters SET n = n + 1", 1297, "safe to try again")
	client.must("UPDATE counters SET n = n + 1")
	client.expect("SELECT n FROM counters", "11")
}
