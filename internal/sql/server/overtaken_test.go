package server

import (
	"context"
	"sync"
	"testing"

	"github.com/relaychain/relaychain/internal/model/repo"
)

// overtakenNode calls meanwhile after each reservation is made, and before its answer arrives.
type overtakenNode struct {
	repo.Node
	meanwhile func()
}

type overtakenCounters struct {
	repo.Counters
	meanwhile func()
}

func (n overtakenNode) Counters() repo.Counters {
	return overtakenCounters{n.Node.Counters(), n.meanwhile}
}

func (c overtakenCounters) Reserve(ctx context.Context, r repo.Reservation) (uint64, repo.Counter, error) {
	defer c.meanwhile()
	return c.Counters.Reserve(ctx, r)
}

func TestACounterDoesNotGoBackToTheValuesOfAVoterThatWasOvertaken(t *testing.T) {
	const insert = "INSERT INTO n () VALUES ()"
	node := newNode(t)
	quick := serve(t, Options{Node: node}).withTable()
	quick.must("CREATE TABLE n (id INT PRIMARY KEY AUTO_INCREMENT)", "CALL dolt_branch('slow')", "CALL dolt_branch('quick')", "USE `db/quick`")
	slow := serve(t, Options{Node: overtakenNode{node, sync.OnceFunc(func() { quick.ask(insert) })}}).connect("db/slow")
	slow.must(insert)
	slow.expect("SELECT id FROM n", "1")
	quick.expect("SELECT id FROM n", "2")
	quick.must("INSERT INTO n VALUES (2147483646)", insert, "USE db", "CALL dolt_branch('-D', 'slow', 'quick')", insert)
	quick.expect("SELECT id > 2 FROM n", "1")
}
