package bench

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/verify/bench/drive"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// importSurvey gives the step that times an import, from its first statement until it is whole on the last replica.
func importSurvey(kind workload.SurveyKind) step {
	return func(t *trial, ctx context.Context) error {
		kind.PostgreSQL = t.target.Ordinary == drive.PostgreSQL
		t.record.Runs++
		if err := t.saveRecord(); err != nil {
			return err
		}
		importer, err := t.target.NewImporter(ctx, workload.NewSurvey(t.importAtlas().Seed, t.Import.Bytes, kind))
		if err != nil {
			return err
		}
		defer importer.Close()
		err = t.mixedAround(ctx, drive.RecentLog, "whole_seconds", func(ctx context.Context) error {
			began := time.Now()
			writing, err := importer.Import(ctx)
			if err != nil {
				return err
			}
			t.result.Figures["writing_seconds"] = writing.Seconds()
			t.result.Figures["confirmed_seconds"] = time.Since(began).Seconds()
			return t.target.CatchUp(ctx)
		})
		if err != nil {
			return err
		}
		return importer.Check(ctx)
	}
}
