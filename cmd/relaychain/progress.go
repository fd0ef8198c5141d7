package main

import (
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// newBar returns a progress bar that shows only on a terminal. With a total of -1 it is a spinner.
func newBar(total int64, label string) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total,
		progressbar.OptionSetDescription(label),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionShowCount(),
		progressbar.OptionClearOnFinish(),
	)
}

// withBar shows the progress of work.
func withBar[T any](label string, work func(progress func(httpapi.Progress)) (T, error)) (T, error) {
	bar := newBar(-1, label)
	defer func() { _ = bar.Finish() }()
	return work(func(p httpapi.Progress) {
		if p.Total > 0 {
			bar.ChangeMax64(int64(p.Total))
			_ = bar.Set64(int64(min(p.Done, p.Total-1))) // a full bar would not move again
		}
	})
}
