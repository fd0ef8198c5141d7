package primary

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/primary/clocks"
)

// doubtFile in the data directory has the clocks.Doubt of a lone voter. That is about one machine's clock, so it is kept
// out of the store, whose notes go into backups.
const doubtFile = "CLOCK-DOUBT"

// resumeDoubt must come before the first write. It goes on without a file that it cannot read, as the followers may speak again.
func (l *leadership) resumeDoubt() {
	doubt, err := l.readDoubt()
	if err == nil {
		l.savedDoubt = doubt
		l.clocks.Resume(doubt)
	} else if !errors.Is(err, fs.ErrNotExist) {
		l.opts.Logger.Warn("cannot recall the doubt of its clock", "file", doubtFile, "error", err)
	}
}

func (l *leadership) readDoubt() (doubt clocks.Doubt, _ error) {
	file, err := l.opts.FS.Open(filepath.Join(l.opts.Dir, doubtFile))
	if err != nil {
		return doubt, err
	}
	content, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err == nil {
		err = json.Unmarshal(content, &doubt)
	}
	return doubt, err
}

// saveDoubt touches the disk only if the doubt has changed.
func (l *leadership) saveDoubt() {
	doubt := l.clocks.Doubt()
	if doubt.Resembles(l.savedDoubt) || l.seat.displaced() != nil {
		return
	}
	if err := l.writeDoubt(doubt); err != nil {
		l.seat.complain("cannot save the doubt of its clock yet", err)
		return
	}
	l.savedDoubt = doubt
}

func (l *leadership) writeDoubt(doubt clocks.Doubt) error {
	content, err := json.Marshal(doubt)
	if err != nil {
		return err
	}
	return disk.Replace(l.opts.FS, filepath.Join(l.opts.Dir, doubtFile), content)
}
