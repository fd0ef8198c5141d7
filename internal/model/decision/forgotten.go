package decision

import (
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Forgotten lists, in order, the names of the nodes that are shut out and of the tokens that are revoked. It also has
// sweeps.
//
// Nobody keeps a list of the names that were given out to joining replicas, so a pattern cannot be expanded to all of
// them. A sweep stands for those that match a pattern, and were given out up to a position. Its text is
// "*POSITION PATTERN". A name that is given out later shows that by a position at its end. A wide sweep, which is
// "*POSITION+ PATTERN", covers the names of a topology too. Those show no position, so a new one must be readmitted.
type Forgotten []string

const (
	sweepPrefix = "*"
	// sparedPrefix begins a name that was readmitted, and that no sweep covers.
	sparedPrefix = "!"
	wideMark     = "+"
	// maxSweeps bounds the work of Has.
	maxSweeps = 1024
	// randomLength is the part of a name's suffix that comes before the position.
	randomLength = 8
	positionBase = 36
)

// Sweep returns the entry for the names that match a pattern of path.Match, and were given out up to a position.
func Sweep(pattern string, upTo reflog.Position) string {
	return fmt.Sprintf("%s%d %s", sweepPrefix, upTo, pattern)
}

// WideSweep is Sweep for a cluster that may not know all its listed nodes.
func WideSweep(pattern string, upTo reflog.Position) string {
	return strings.Replace(Sweep(pattern, upTo), " ", wideMark+" ", 1)
}

// IsWide reports whether a sweep is from WideSweep.
func IsWide(sweep string) bool {
	number, _, _ := strings.Cut(sweep, " ")
	return strings.HasSuffix(number, wideMark)
}

// ParseSweep is the reverse of Sweep.
func ParseSweep(entry string) (pattern string, upTo reflog.Position, isSweep bool) {
	entry, isSweep = strings.CutPrefix(entry, sweepPrefix)
	number, pattern, _ := strings.Cut(entry, " ")
	position, err := strconv.ParseUint(strings.TrimSuffix(number, wideMark), 10, 64)
	return pattern, reflog.Position(position), isSweep && err == nil
}

func (f Forgotten) sweeps() []string {
	first, _ := slices.BinarySearch(f, sweepPrefix)
	end := first
	for end < len(f) && strings.HasPrefix(f[end], sweepPrefix) {
		end++
	}
	return f[first:end]
}

// Has reports whether a name is shut out.
func (f Forgotten) Has(name string) bool { return f.Lists(name) || f.sweepsAway(name) }

// Lists reports whether f has exactly this entry.
func (f Forgotten) Lists(entry string) bool {
	_, listed := slices.BinarySearch(f, entry)
	return listed
}

// Sparing returns a list that does not shut a name out.
func (f Forgotten) Sparing(name string) Forgotten {
	if !f.Has(name) {
		return f
	}
	f = slices.DeleteFunc(slices.Clone(f), func(entry string) bool { return entry == name })
	if f.Has(name) {
		f = append(f, sparedPrefix+name)
		slices.Sort(f)
	}
	return f
}

func (f Forgotten) sweepsAway(name string) bool {
	joined := strings.Contains(name, ".")
	return slices.ContainsFunc(f.sweeps(), func(sweep string) bool {
		pattern, upTo, _ := ParseSweep(sweep)
		if !joined && !IsWide(sweep) {
			return false
		}
		matches, _ := path.Match(pattern, name)
		return matches && givenAt(name) <= upTo
	}) && !f.Lists(sparedPrefix+name)
}

// NewName adds a random suffix to a label, so that nobody can choose the name of another node. No sweep of f, which is
// the list at head, covers the result.
func (f Forgotten) NewName(label string, head reflog.Position) string {
	name := randomName(label)
	if f.Has(name) {
		name += strconv.FormatUint(uint64(head), positionBase)
	}
	return name
}

func randomName(label string) string {
	return label + "." + strings.ToLower(rand.Text()[:randomLength])
}

const tokenLabel = "token"

// NewTokenID returns an ID for a token that is made at head. It always ends in that position.
func NewTokenID(head reflog.Position) string {
	return randomName(tokenLabel) + strconv.FormatUint(uint64(head), positionBase)
}

// MeansTokens reports whether a name or a pattern is about tokens alone.
func MeansTokens(name string) bool { return strings.HasPrefix(name, tokenLabel+".") }

// TokensOf returns the sweep of the tokens that another sweep revokes along with nodes, if that revokes them all.
func TokensOf(entry string) (sweep string, revokesAll bool) {
	pattern, upTo, isSweep := ParseSweep(entry)
	matches, _ := path.Match(pattern, tokenLabel+".")
	return Sweep(tokenLabel+".*", upTo), isSweep && matches && !MeansTokens(pattern)
}

// IsUnrecorded reports whether a token's ID is from a release that did not put tokens in the log.
func IsUnrecorded(tokenID string) bool { return positionIn(tokenID) == "" }

// LacksToken reports whether a name seems meant for a token that would be recorded, and is not that.
func (r Record) LacksToken(name string) bool {
	if _, recorded := r.Tokens[name]; recorded {
		return false
	}
	for id := range r.Tokens {
		if resembles(name, id) {
			return true
		}
	}
	return MeansTokens(name) && !IsUnrecorded(name) && !r.Forgotten.Has(name)
}

// resembles looks for either half of an ID's random part, since one slip of the hand leaves the other whole.
func resembles(name, tokenID string) bool {
	const half = randomLength / 2
	_, random, _ := strings.Cut(tokenID, ".")
	_, typed, _ := strings.Cut(name, ".")
	return len(random) >= randomLength &&
		(strings.HasPrefix(typed, random[:half]) || strings.Contains(typed, random[half:randomLength]))
}

func positionIn(name string) string {
	_, suffix, _ := strings.Cut(name, ".")
	return suffix[min(randomLength, len(suffix)):]
}

// givenAt is zero for a name that shows no position.
func givenAt(name string) reflog.Position {
	position, _ := strconv.ParseUint(positionIn(name), positionBase, 64)
	return reflog.Position(position)
}

// with adds an entry. A sweep replaces the earlier one of its pattern.
func (f Forgotten) with(entry string) (Forgotten, error) {
	f = slices.Clone(f)
	if pattern, upTo, isSweep := ParseSweep(entry); isSweep {
		f = slices.DeleteFunc(f, func(other string) bool {
			if name, spared := strings.CutPrefix(other, sparedPrefix); spared {
				matches, _ := path.Match(pattern, name)
				return matches
			}
			otherPattern, otherUpTo, isSweep := ParseSweep(other)
			return isSweep && otherPattern == pattern && otherUpTo <= upTo
		})
		if len(f.sweeps()) >= maxSweeps {
			return nil, fmt.Errorf("%d patterns are forgotten, which is the limit", maxSweeps)
		}
	}
	at, listed := slices.BinarySearch(f, entry)
	switch {
	case listed:
		return f, nil
	case len(f) >= maxForgotten:
		return nil, fmt.Errorf("%d names are forgotten, which is the limit", maxForgotten)
	}
	return slices.Insert(f, at, entry), nil
}

func (f Forgotten) without(entry string) (Forgotten, error) {
	if _, _, isSweep := ParseSweep(entry); isSweep {
		return slices.DeleteFunc(slices.Clone(f), func(other string) bool { return other == entry }), nil
	}
	if !f.Has(entry) {
		return nil, fmt.Errorf("%q is not forgotten", entry)
	}
	return f.Sparing(entry), nil
}

// Spares reports whether an entry exempts a name from the sweeps.
func Spares(entry string) bool { return strings.HasPrefix(entry, sparedPrefix) }

// Reminder returns the entry that keeps a listed node known once it is readmitted, unless it needs none or f is full. The
// roster has that node again only when it joins.
func (f Forgotten) Reminder(name string) (entry string, isDue bool) {
	_, _, isSweep := ParseSweep(name)
	entry = sparedPrefix + name
	return entry, f.Lists(name) && !isSweep && !strings.Contains(name, ".") && !f.Lists(entry) && len(f) < maxForgotten
}

// Readmitted lists the names that are known to have been readmitted, and are not forgotten again.
func (f Forgotten) Readmitted() (names []string) {
	for _, entry := range f {
		if name, spared := strings.CutPrefix(entry, sparedPrefix); spared && !f.Lists(name) {
			names = append(names, name)
		}
	}
	return names
}
