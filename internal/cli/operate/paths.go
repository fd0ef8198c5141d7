package operate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/store"
)

// A path that a command hands to a node may lead the two to different places. What the command then says of that path
// would be false for the operator.

// ErrUnseen means that the command cannot see what a path leads the node to.
var ErrUnseen = errors.New("this command does not see the node's")

// Seed has the node make a copy, and succeeds only if this process finds that very copy in request.Dir. It asks first
// where the path leads the node, so that none is made elsewhere.
func Seed(
	ctx context.Context, node *httpapi.Client, request httpapi.SeedRequest, progress func(httpapi.Progress),
) (seeded httpapi.Seeded, err error) {
	if err = requireSame(ctx, node, request.Dir); err == nil || errors.Is(err, httpapi.ErrCannotLocate) {
		err = store.RequireEmpty(request.Dir) // so that no older copy passes for the new one
	}
	if err != nil {
		return seeded, fmt.Errorf("no copy was made: %w", err)
	}
	if seeded, err = node.SeedWith(ctx, request, progress); err != nil || seeded.Damage != "" {
		return seeded, err
	}
	head, err := store.Checkpointed(request.Dir)
	if errors.Is(err, fs.ErrPermission) { // the node's account keeps its copies from others
		err = requireSame(ctx, node, request.Dir)
	} else if err == nil && head.Mark != seeded.Mark {
		err = fmt.Errorf("the data there is not that of position %d", seeded.Position)
	}
	if err != nil {
		return seeded, fmt.Errorf("the node has made a copy in what it calls %s, but that is not found here. "+
			"Do not count on it, and remove it on the node's side: %w", request.Dir, err)
	}
	return seeded, nil
}

// CheckSource fails if the node would read something else at an absolute path than the operator means. That is what the
// node has there, unless the path was typed as a relative one, or exists here and the node is on this machine.
func CheckSource(ctx context.Context, node *httpapi.Client, path string, wasRelative bool) error {
	there, err := node.Locate(ctx, path)
	if errors.Is(err, httpapi.ErrCannotLocate) {
		return nil
	} else if err != nil {
		return err
	}
	here, err := httpapi.Locate(path)
	if !wasRelative && (here.Existing != path || !here.SharesMachine(there)) {
		return nil
	}
	return compare(path, here, err, there)
}

func requireSame(ctx context.Context, node *httpapi.Client, path string) error {
	there, err := node.Locate(ctx, path)
	if err != nil {
		return err
	}
	here, err := httpapi.Locate(path)
	return compare(path, here, err, there)
}

func compare(path string, here httpapi.Location, hereErr error, there httpapi.Location) error {
	switch {
	case hereErr != nil:
		return fmt.Errorf("%w %s: %w", ErrUnseen, path, hereErr)
	case !here.SharesMachine(there):
		return fmt.Errorf("%w %s: the node is on another machine", ErrUnseen, path)
	case !here.IsSame(there):
		return fmt.Errorf("%w %s: the node has a directory of its own there, as in a container, or in /tmp and "+
			"/var/tmp under systemd", ErrUnseen, path)
	}
	return nil
}
