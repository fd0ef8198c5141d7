package console

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Names lists the first few of names.
func Names(names []string) string {
	const most = 20
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", Names(names[:most]), len(names)-most)
	}
	return plain(strings.Join(names, ", "))
}

var shellSafe = regexp.MustCompile(`^[\w./:=-]+$`)

// Command quotes arguments for a shell.
func Command(args []string) string {
	quoted := slices.Clone(args)
	for i, arg := range args {
		if !shellSafe.MatchString(arg) {
			quoted[i] = "'" + strings.ReplaceAll(arg, "'", `'\''`) + "'"
		}
	}
	return strings.Join(quoted, " ")
}

// plain keeps text from other nodes and users from steering the terminal.
func plain(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
}

func hash(addr chunk.Addr) string {
	if addr.IsZero() {
		return "-"
	}
	return addr.String()
}

func size(bytes int64) string { return humanize.IBytes(uint64(max(0, bytes))) }

func brief(d time.Duration) string {
	switch {
	case d < time.Second:
		return d.Round(time.Millisecond).String()
	case d < time.Minute:
		return d.Round(100 * time.Millisecond).String()
	}
	return d.Round(time.Second).String()
}

// compareNames puts relay-2 before relay-10.
func compareNames(a, b string) int {
	const digits = "0123456789"
	return cmp.Or(cmp.Compare(strings.TrimRight(a, digits), strings.TrimRight(b, digits)),
		cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}
