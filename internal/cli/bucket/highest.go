package bucket

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// oneBackup matches a URL that names a backup, and not the place of many.
var oneBackup = regexp.MustCompile(`^(.+)/(` + backupsDir + `/\d{8}T\d{6}Z-\d+)$`)

func nameOf(made time.Time, position reflog.Position) string {
	return path.Join(backupsDir, fmt.Sprintf("%s-%d", made.UTC().Format("20060102T150405Z"), position))
}

func positionOf(name string) uint64 {
	_, digits, _ := strings.Cut(name, "-")
	position, _ := strconv.ParseUint(digits, 10, 64)
	return position
}

// lists names them all, from the highest position down, and from the newest down.
func (p place) lists(ctx context.Context) (names []string, _ error) {
	all, err := p.namesIn(ctx, backupsDir)
	for _, base := range all {
		if name := path.Join(backupsDir, base); oneBackup.MatchString(p.url(name)) {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(positionOf(b), positionOf(a)), cmp.Compare(b, a))
	})
	return names, err
}

// fromHighest is lists, from the first that is a backup. A list that cannot be read is an error, since to pass over it
// would take a restore back unseen.
func (p place) fromHighest(ctx context.Context) ([]string, error) {
	names, err := p.lists(ctx)
	for i, name := range names {
		if l, err := p.getList(ctx, name); err != nil {
			return nil, fmt.Errorf("%w%s", err, p.adviseNext(names[i:]))
		} else if l.IsBackup() {
			return names[i:], nil
		}
	}
	return nil, err
}

// adviseNext is for the error about the first of some lists.
func (p place) adviseNext(names []string) string {
	if len(names) < 2 {
		return ""
	}
	return ". The backup before it is " + p.url(names[1])
}
