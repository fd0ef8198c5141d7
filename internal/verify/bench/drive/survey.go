package drive

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// Importer is a session that imports a workload.Survey, on a branch of its own where there are branches.
type Importer struct {
	conn   *conn
	survey *workload.Survey
}

// NewImporter creates the survey's table. Close must follow.
func (t Target) NewImporter(ctx context.Context, survey *workload.Survey) (_ Importer, err error) {
	c := t.writer()
	c.uploads = true
	if t.Ordinary == "" {
		err = c.exec(ctx, resetImport, "USE `"+workload.Database+"/"+importBranch+"`")
	}
	if err == nil {
		err = c.exec(ctx, survey.Create...)
	}
	if err != nil {
		c.close()
	}
	return Importer{c, survey}, err
}

// Close ends the session.
func (im Importer) Close() { im.conn.close() }

// Import adds all rows in one transaction. It returns how long the statements before COMMIT took.
func (im Importer) Import(ctx context.Context) (writing time.Duration, err error) {
	c, began := im.conn, time.Now()
	if err := c.exec(ctx, "BEGIN"); err != nil {
		return 0, err
	}
	switch file := bytes.NewReader(im.survey.File); {
	case im.survey.File == nil:
		err = c.exec(ctx, im.survey.Inserts...)
	case c.target.Ordinary == PostgreSQL:
		err = c.copyIn(ctx, file, workload.SurveyTable)
	default:
		err = c.loadData(ctx, file, im.survey.Load)
	}
	if err != nil {
		return 0, err
	}
	return time.Since(began), c.exec(ctx, "COMMIT")
}

// Check asks each replica, which must have caught up, for the survey's totals.
func (im Importer) Check(ctx context.Context) error {
	return im.conn.target.onReplicas(ctx, func(ctx context.Context, c *conn, _ int) error {
		if err := c.use(ctx, importBranch); err != nil {
			return err
		}
		for i, proof := range im.survey.Proofs {
			answer, err := c.query(ctx, proof)
			if err != nil {
				return err
			}
			if want := im.survey.Answers[i]; string(answer) != want {
				c.note(fmt.Errorf("%s: got %q, want %q", proof, answer, want))
			}
		}
		return nil
	})
}
