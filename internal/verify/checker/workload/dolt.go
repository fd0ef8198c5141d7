package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

const (
	pushedBranch = "survey"
	// doltTimeout ends a client that waits for a node which is paused or cut off.
	doltTimeout = 30 * time.Second
)

// cloneAndPush has Dolt clone the release from any node, and push a commit of its own to a voter.
func (l *release) cloneAndPush(ctx context.Context, random *rand.Rand) error {
	dir, err := os.MkdirTemp("", "clone-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if err := l.anywhere(ctx, random, func(n *node) error { return l.clone(ctx, n, dir) }); err != nil {
		return fmt.Errorf("clone: %w", err)
	}

	rows, voter := span{0, []int{1, l.rows}[random.IntN(2)]}, l.run.pickVoter(random)
	edit := fmt.Sprintf(`CALL dolt_checkout('-b', '%s'); UPDATE places SET edition = edition + 1 WHERE %v;
		CALL dolt_commit('-am', 'Survey'); CALL dolt_remote('add', 'voter', '%s')`, pushedBranch, rows, l.url(voter))
	if _, err := l.dolt(ctx, dir, "sql", "-q", edit); err != nil {
		return err
	}
	after := l.refs.with(pushedBranch, l.refs[mainBranch].with(rows, revise))
	if _, err := l.dolt(ctx, dir, "push", "voter", pushedBranch); err != nil {
		return errors.Join(err, l.settle(ctx, "push", after, random))
	}
	l.refs, l.position = after, 0
	return l.anywhere(ctx, random, func(n *node) error {
		return l.inspect(ctx, n, "push", checker.DoltClients, l.compare)
	})
}

func (l *release) url(n *node) string { return "http://" + n.HTTP + "/" + l.database }

// clone checks a clone from a node that has shown the last step, and so may not go back on it.
func (l *release) clone(ctx context.Context, n *node, dir string) error {
	err := n.session(ctx, func(s *session) error {
		if err := s.require(l.freshness()); err != nil {
			return err
		}
		_, err := s.begin()
		return err
	})
	if err = errors.Join(err, os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
		return err
	}
	if _, err := l.dolt(ctx, dir, "clone", l.url(n), "."); err != nil {
		return err
	}
	got, err := l.observeClone(ctx, dir)
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return err
	} else if err == nil {
		err = l.refs.differences(got)
	}
	l.note(n, "clone", checker.DoltClients, err)
	return err
}

// observeClone checks every chunk of a clone, and reads every row of every ref.
func (l *release) observeClone(ctx context.Context, dir string) (refs, error) {
	if _, err := l.dolt(ctx, dir, "fsck", "--quiet"); err != nil {
		return nil, err
	}
	query := func(text string) ([]string, error) {
		output, err := l.dolt(ctx, dir, "sql", "-r", "csv", "-q", text)
		_, rows, _ := strings.Cut(output, "\n")
		return strings.Fields(rows), err
	}
	names, err := query("SELECT name FROM dolt_remote_branches UNION ALL SELECT tag_name FROM dolt_tags")
	if err != nil {
		return nil, err
	}
	got := refs{}
	for _, ref := range names {
		lines, err := query("SELECT id, edition, name FROM places AS OF '" + ref + "' ORDER BY id")
		if err != nil {
			return nil, err
		}
		t := l.newTable()
		for _, line := range lines {
			var id int
			var edition byte
			var name string
			_, err := fmt.Sscanf(line, "%d,%d,%s", &id, &edition, &name)
			if err = errors.Join(err, t.add(id, edition, name)); err != nil {
				return nil, err
			}
		}
		got[strings.TrimPrefix(ref, "remotes/origin/")] = t.content
	}
	return got, nil
}

// dolt runs the program in dir, and returns its output.
func (l *release) dolt(ctx context.Context, dir string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, doltTimeout)
	defer cancel()
	var output, complaints bytes.Buffer
	cmd := l.run.opts.Releases.Dolt(args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, &output, &complaints
	if err := cmd.Start(); err != nil {
		return "", errors.Join(err, ctx.Err())
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })()
	if err := cmd.Wait(); err != nil {
		return "", fmt.Errorf("dolt %s: %w: %.500s", args[0], errors.Join(err, ctx.Err()), complaints.String())
	}
	return output.String(), nil
}
