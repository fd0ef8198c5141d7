package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/store"
)

func must[T any](v T, err error) T { check(err); return v }
func check(err error) {
	if err != nil {
		panic(err)
	}
}
func cpu() (u, s time.Duration) {
	var r syscall.Rusage
	syscall.Getrusage(0, &r)
	return time.Duration(r.Utime.Nano()), time.Duration(r.Stime.Nano())
}
func main() {
	prof, crew, rate, recent, gc := flag.String("prof", "", ""), flag.Bool("crew", false, ""), flag.Int("rate", 0, ""), flag.Int64("recent", 48, ""), flag.Int("gc", 200, "")
	root := flag.String("root", ".", "")
	flag.Parse()
	if *crew {
		parallel.UseCrew()
	}
	debug.SetGCPercent(*gc)
	ctx := context.Background()
	dir := must(os.MkdirTemp(*root, "run"))
	defer os.RemoveAll(dir)
	check(exec.Command("cp", "-a", *root+"/base/relaychain/primary-1/data/.", dir).Run())
	exec.Command("sync", "-f", dir).Run()
	src := must(store.Open(store.Options{Dir: *root + "/d/relaychain/primary-1/data", ReadOnly: true, Format: serial.Format{}}))
	st := must(store.Open(store.Options{Dir: dir, Cluster: src.Cluster(), Format: serial.Format{}, KeepHistory: true, SyncInterval: time.Second, RecentBytes: *recent << 20}))
	records := must(src.Records(st.Head().Position, 1<<30))
	src.Close()
	if *prof != "" {
		pprof.StartCPUProfile(must(os.Create(*prof)))
	}
	var m0, m1 runtime.MemStats
	runtime.ReadMemStats(&m0)
	d0, c0 := st.Stats().DiskBytes, st.Stats().Chunks
	u0, s0 := cpu()
	t0 := time.Now()
	const n = 1800
	for i, r := range records {
		if *rate > 0 {
			time.Sleep(time.Until(t0.Add(time.Duration(i) * time.Second * n / time.Duration(*rate*len(records)))))
		}
		if bundle.IsWorthOpening(r.Bundle) {
			check(st.Apply(ctx, store.Batch{Record: r, ShowFirst: true}))
			continue
		}
		c := must(bundle.Unpack(ctx, serial.Format{}, st, r.Bundle))
		if len(c.Shipments) > 0 {
			panic(fmt.Sprint("shipment at ", i))
		}
		check(st.Apply(ctx, store.Batch{Record: r, Chunks: c.Chunks, Edits: c.Edits}))
	}
	check(st.Sync(ctx))
	el := time.Since(t0)
	u1, s1 := cpu()
	runtime.ReadMemStats(&m1)
	pprof.StopCPUProfile()
	if *prof != "" {
		pprof.Lookup("allocs").WriteTo(must(os.Create(*prof+".mem")), 0)
	}
	fmt.Printf("%d entries, %.0f/s, cpu %.2f+%.2f ms, alloc %d kB in %d, gcs %d, disk %d kB, chunks %d, sys %d MB\n", len(records), n/el.Seconds(), (u1-u0).Seconds()*1000/n, (s1-s0).Seconds()*1000/n,
		(m1.TotalAlloc-m0.TotalAlloc)/n/1000, (m1.Mallocs-m0.Mallocs)/n, m1.NumGC-m0.NumGC, (st.Stats().DiskBytes-d0)/n/1000, (st.Stats().Chunks-c0)/n, m1.Sys>>20)
	check(st.Close())
}
