package workload

import (
	"context"
	secret "crypto/rand"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"golang.org/x/crypto/bcrypt"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

// noLogin is a text, since an error of connecting carries no code.
const noLogin = "Error 1045"

// governor makes users and protections, and takes them away again while they are in use. An unanswered edit may land
// at any later time, so each round has a user and branches of its own, and ends at its first failed edit.
type governor struct {
	run                      *Run
	random                   *rand.Rand
	database, password, hash string
}

func (r *Run) startGovernor(ctx context.Context) error {
	g := &governor{run: r, random: r.random(-8), database: r.Database() + "_guarded", password: secret.Text()}
	hash, err := bcrypt.GenerateFromPassword([]byte(g.password), bcrypt.MinCost)
	if err != nil {
		return err
	}
	g.hash = string(hash)
	_, err = r.prepare(ctx, g.database, "CREATE TABLE notes (n INT PRIMARY KEY)", "INSERT INTO notes VALUES (0)")
	if err != nil {
		return err
	}
	r.keep(300*time.Millisecond, func(ctx context.Context) {
		name := fmt.Sprint(r.Database(), "_", r.token.Add(1))
		_ = g.protect(ctx, name) // what was wrong is in the record
		_ = g.admit(ctx, name)
	})
	return nil
}

func (g *governor) edit(ctx context.Context, e access.Edit) (checker.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	edited, err := g.run.pickVoter(g.random).http.EditAccess(ctx, e)
	return checker.Position(edited.Position), err
}

// forbid makes an edit at about the same time as some writes that it forbids. None may land after the edit.
func (g *governor) forbid(ctx context.Context, e access.Edit, writer *node, writes ...string) (checker.Position, error) {
	var writing sync.WaitGroup
	landed := make([]checker.Position, len(writes))
	for i, write := range writes {
		delay := time.Duration(g.random.Int64N(int64(time.Millisecond) << g.random.IntN(8)))
		writing.Go(func() {
			sleep(ctx, delay)
			_, landed[i], _ = writer.send(ctx, callTimeout, statement(write))
		})
	}
	at, err := g.edit(ctx, e)
	if writing.Wait(); err != nil {
		return at, err
	}
	for i, write := range writes {
		g.run.note(writer, inspection{name: fmt.Sprint(e.Action), promise: checker.Access, subject: g.database},
			wrongUnless(landed[i] < at, "%s landed at %d, and was forbidden at %d", write, landed[i], at))
	}
	return at, nil
}

// racingDeletes are many, since few come late enough to follow a protection, and yet too early for their voter to know of it.
const racingDeletes = 8

func (g *governor) protect(ctx context.Context, prefix string) error {
	var removes []string
	writer := g.run.pickWriter(g.random)
	for i := range racingDeletes {
		create := fmt.Sprintf("CALL %s.dolt_branch('%s-%d')", g.database, prefix, i)
		if _, _, err := writer.send(ctx, callTimeout, statement(create)); err != nil {
			return err
		}
		removes = append(removes, fmt.Sprintf("CALL %s.dolt_branch('-D', '%s-%d')", g.database, prefix, i))
	}
	e := access.Edit{Action: access.Protect, Pattern: access.Pattern(g.database + "/" + prefix + "-*")}
	if _, err := g.forbid(ctx, e, g.run.pickWriter(g.random), removes...); err != nil {
		return err
	}
	e.Action = access.Unprotect
	if _, err := g.edit(ctx, e); err != nil {
		return err
	}
	writer = g.run.pickWriter(g.random)
	for _, remove := range removes {
		_, _, err := writer.send(ctx, callTimeout, statement(remove))
		g.run.note(writer, inspection{name: "unprotect", promise: checker.Access, subject: prefix},
			wrongUnless(errorCode(err) != codeDenied, "%v", err))
		if err != nil && !declined(err) {
			return err
		}
	}
	return nil
}

// admit lets a new user in, and shuts them out while they have a session open on some node.
func (g *governor) admit(ctx context.Context, user string) error {
	pattern := access.Pattern(g.database)
	if _, err := g.edit(ctx, access.Edit{Action: access.AddUser, User: user, Hash: g.hash}); err != nil {
		return err
	}
	remove := access.Edit{Action: access.RemoveUser, User: user}
	defer func() { _, _ = g.edit(context.WithoutCancel(ctx), remove) }() // it may be gone already
	granted, err := g.edit(ctx, access.Edit{Action: access.Grant, User: user, Pattern: pattern, Role: access.ReadWrite})
	if err != nil {
		return err
	}
	n := g.run.pickNode(g.random)
	reader, err := g.as(user, n)
	if err != nil {
		return err
	}
	defer reader.close()
	writer, err := g.as(user, g.run.pickWriter(g.random))
	if err != nil {
		return err
	}
	defer writer.close()
	read := func(s *session) error { return s.scan("SELECT MIN(n) FROM "+g.database+".notes", new(int)) }

	// A login cannot ask for a position, so another session first waits until the node has the grant.
	what := inspection{name: "grant", promise: checker.Access, subject: user, freshness: after(granted)}
	if err := g.run.inspect(ctx, n, what, read); err != nil {
		return err
	}
	err = reader.session(ctx, func(s *session) error {
		if err := read(s); err != nil {
			return err
		}
		withdraw := []access.Edit{remove, {Action: access.Revoke, User: user, Pattern: pattern}}[g.random.IntN(2)]
		write := fmt.Sprintf("INSERT INTO %s.notes VALUES (%d)", g.database, g.run.token.Add(1))
		withdrawn, err := g.forbid(ctx, withdraw, writer, write)
		if err != nil {
			return nil
		}
		if err = s.require(after(withdrawn)); err == nil {
			err = read(s)
		}
		what.name = "read without rights"
		g.run.note(n, what, wrongUnless(err != nil, "the user read at position %d or later", withdrawn))
		return nil
	})
	if code := errorCode(err); code == codeDenied || code == codeMissing || strings.Contains(fmt.Sprint(err), noLogin) {
		g.run.note(n, what, err)
	}
	return err
}

// as returns a user's end of a node. SQL takes a password only over TLS.
func (g *governor) as(user string, n *node) (*node, error) {
	login := g.run.opts.Login
	login.User, login.Password, login.Authority = user, g.password, g.run.opts.Authority
	return newNode(n.Listing, "", login)
}
