package operations_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("../..")

	codeBlock   = regexp.MustCompile("(?s)```.*?```")
	localLink   = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingLine = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor = regexp.MustCompile(`[^\w -]`)
	mention     = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md`)
)

func TestNoLinkIsBroken(t *testing.T) {
	t.Parallel()
	for _, page := range matching(t, "*.md", "docs/*.md", "docs/*/*.md", "journal/*.md") {
		for _, link := range localLink.FindAllStringSubmatch(proseOf(t, page), -1) {
			name, anchor, _ := strings.Cut(link[1], "#")
			target := page
			if name != "" {
				target = path.Join(path.Dir(page), name)
			}
			_, err := fs.Stat(repository, target)
			if assert.NoError(t, err, "%s links to %s", page, link[1]) && anchor != "" {
				assert.Contains(t, anchorsOf(t, target), anchor, "%s links to %s", page, link[1])
			}
		}
	}
}

// Error messages, help texts and comments send their readers to the manual.
func TestThePagesThatTheSourceNamesExist(t *testing.T) {
	t.Parallel()
	sources := matching(t, "cmd/*/*.go", "internal/*/*.go", "internal/*/*/*.go", "test/*/*.go", "deploy/*.yml")
	for _, source := range sources {
		text, err := fs.ReadFile(repository, source)
		require.NoError(t, err)
		for _, page := range mention.FindAllString(string(text), -1) {
			_, err := fs.Stat(repository, page)
			assert.NoError(t, err, source)
		}
	}
}

func TestTheTablesOfContentsListEachPageOnce(t *testing.T) {
	t.Parallel()
	contents, journal := proseOf(t, "docs/README.md"), proseOf(t, "journal/README.md")
	for _, page := range matching(t, "docs/*.md", "docs/*/*.md") {
		if page != "docs/README.md" {
			assert.Equal(t, 1, strings.Count(contents, "("+strings.TrimPrefix(page, "docs/")+")"), page)
		}
	}
	for _, page := range matching(t, "journal/[a-z]*.md") {
		assert.Equal(t, 1, strings.Count(journal, "("+path.Base(page)+")"), page)
	}
}

func matching(t *testing.T, patterns ...string) []string {
	t.Helper()
	var all []string
	for _, pattern := range patterns {
		names, err := fs.Glob(repository, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, names, pattern)
		all = append(all, names...)
	}
	return all
}

func proseOf(t *testing.T, page string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, page)
	require.NoError(t, err)
	return codeBlock.ReplaceAllString(string(text), "")
}

// anchorsOf spells a page's headings as GitHub does in a URL.
func anchorsOf(t *testing.T, page string) []string {
	t.Helper()
	var anchors []string
	for _, heading := range headingLine.FindAllStringSubmatch(proseOf(t, page), -1) {
		words := notInAnchor.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}
