package main

import (
	"context"
	"flag"
	"fmt"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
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
	lazy, stats := flag.Int("lazy", 0, ""), flag.Bool("stats", false, "")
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
	kinds := map[string][2]int{}
	var sizes [][3]int
	if *lazy > 0 {
		for i := range records {
			r := &records[i]
			c := must(bundle.Unpack(ctx, serial.Format{}, src, r.Bundle))
			before := len(r.Bundle)
			if len(c.Chunks) <= *lazy {
				r.Bundle = must(bundle.NameLeaves(r.Bundle, &c))
			}
			if *stats && bundle.IsWorthOpening(r.Bundle) {
				o := must(bundle.Open(serial.Format{}, src, r.Bundle, bundle.Sum(r.Bundle)))
				m := must(o.Finish())
				kinds["named"] = [2]int{kinds["named"][0] + len(m.Leaves), 0}
				for i, c := range m.Chunks {
					var n chunk.Node
					k := fmt.Sprint(serial.KindOf(c.Data), m.Edits[i].IsLeaf, m.Edits[i].Base.IsZero())
					if (serial.Format{}).OpenNode(&n, c.Data) {
						k += fmt.Sprint(" level ", n.Level)
					}
					kinds[k] = [2]int{kinds[k][0] + 1, kinds[k][1] + len(c.Data)}
				}
			}
			r.Entry.BundleSum = bundle.Sum(r.Bundle)
			sizes = append(sizes, [3]int{len(c.Chunks), before, len(r.Bundle)})
		}
	}
	if *stats {
		for k, v := range kinds {
			fmt.Println(k, v)
		}
		for lo, hi := 0, 16; lo < 20000; lo, hi = hi, hi*2 {
			var n, c, b, a int
			for _, s := range sizes {
				if s[0] >= lo && s[0] < hi {
					n, c, b, a = n+1, c+s[0], b+s[1], a+s[2]
				}
			}
			fmt.Println("under", hi, "entries", n, "chunks", c, "bytes", b, "named", a)
		}
	}
	src.Close()
	runtime.GC()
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
			check(st.Apply(ctx, store.Batch{Record: r, ShowFirst: true, MayLack: true, KeepScripts: true}))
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
	if *stats {
		check(st.Close())
		st = must(store.Open(store.Options{Dir: dir, Cluster: src.Cluster(), Format: serial.Format{}, KeepHistory: true}))
		var all []chunk.Addr
		for _, r := range records {
			c := must(bundle.Unpack(ctx, serial.Format{}, st, r.Bundle))
			for i := range c.Chunks {
				if c.Edits[i].IsLeaf {
					all = append(all, c.Chunks[i].Addr)
				}
			}
		}
		all = all[len(all)*3/4:]
		rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		var took []time.Duration
		var sum time.Duration
		for _, a := range all {
			t := time.Now()
			must(st.Get(ctx, a))
			took = append(took, time.Since(t))
			sum += took[len(took)-1]
		}
		slices.Sort(took)
		fmt.Println("read of an edited leaf: mean", sum/time.Duration(len(took)), "p50", took[len(took)/2], "p99", took[len(took)*99/100], "gap", st.HasGap())
		t := time.Now()
		v := must(st.Verify(ctx, nil))
		fmt.Println("verify", time.Since(t), v.Chunks, v.Problems)
	}
	check(st.Close())
}
