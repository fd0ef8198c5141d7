package vcs

import (
	"context"
	"strconv"
	"strings"
)

const (
	// revertPrefix begins the usual message of a revert, here and in Dolt. A quoted message follows.
	revertPrefix = "Revert "
	// revertLine says the same below any other message, if later merges need to know.
	revertLine = "\n\nReverts: "
)

// revertMessage completes the one that a user has given, which may be empty.
func (m merging) revertMessage(ctx context.Context, given string, undone span) (string, error) {
	quoted := strconv.Quote(undone.to.Message)
	if given == "" {
		return revertPrefix + quoted, nil
	}
	traces, err := m.tracesBetween(ctx, undone.from, undone.to)
	if traces.Reshape() {
		given += revertLine + quoted
	}
	return given, err
}

// inUsualWords restates the message of a revert that has a revertLine.
func inUsualWords(message string) string {
	own, rest, found := strings.Cut(message, revertLine)
	quoted, err := strconv.QuotedPrefix(rest)
	if !found || err != nil {
		return message
	}
	if inner, has := strings.CutPrefix(own, revertPrefix+`"`); has && strings.Count(inner, `"`)%2 == 0 {
		return message // Dolt quotes a message as it is, so the line is that of the commit which it undid
	}
	return revertPrefix + quoted + "\n" + own + rest[len(quoted):]
}

func isRevert(message string) bool { return strings.HasPrefix(inUsualWords(message), revertPrefix+`"`) }

// undoneMessage takes that of a revert. hasAllLines says that no line of it is outside the quotes.
func undoneMessage(message string) (undone string, hasAllLines bool) {
	message = strings.TrimPrefix(inUsualWords(message), revertPrefix)
	quoted, _, _ := strings.Cut(message, "\n")
	undone, err := strconv.Unquote(quoted)
	if err != nil { // Dolt quotes a message as it is
		undone = message[1:]
	}
	_, err = strconv.QuotedPrefix(quoted)
	return undone, err != nil
}

// asRevertLike makes a message say that it undoes what that of a revert does.
func asRevertLike(message, revert string) string {
	undone, _ := undoneMessage(revert)
	if isRevert(message) {
		if own, _ := undoneMessage(message); own == undone {
			return message
		}
	}
	return message + revertLine + strconv.Quote(undone)
}
