package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/relaychain/relaychain/test/harness"
)

const (
	faults    = "./test/faults"
	simulator = "./internal/verify/sim"
	consensus = "./internal/primary/consensus"
	// treeCopy has an underscore, so that ./... does not match it.
	treeCopy = "_tree"
)

var (
	storm = regexp.MustCompile(`Storm|^TestNemesis$`)
	// seeded are the simulations that draw a whole run from -seed.
	seeded = regexp.MustCompile(`^Test(Random|Simulation|ManyReplicas|DaysPass)`)
	// withLowThresholds are the packages of `make test-thresholds`.
	withLowThresholds = []string{
		"./internal/sql/table", "./internal/sql/table/merge", "./internal/sql/table/write",
		"./internal/sql/vcs", "./internal/sql/engine", "./internal/sql/server",
	}
	// seedsAtOnce are a few seconds of work. They are too few for a test to demand that they reach every rare path.
	seedsAtOnce = map[string]int{simulator: 3, consensus: 50}
)

// deck deals each of its cards once, in a random order, before it deals any again.
type deck[T any] struct{ all, left []T }

func (d *deck[T]) deal() T {
	if len(d.left) == 0 {
		d.left = slices.Clone(d.all)
	}
	i := rand.N(len(d.left))
	card := d.left[i]
	d.left = slices.Delete(d.left, i, i+1)
	return card
}

func (d *deck[T]) dealUpTo(count int) (cards []T) {
	for range min(count, len(d.all)) {
		cards = append(cards, d.deal())
	}
	return cards
}

// simulation is a test that needs no real clock.
type simulation struct {
	name string
	// programs has the ordered one, if there is one, more often than the ordinary one.
	programs []harness.Program
}

// catalogue has the tests, which no longer depend on the tree.
type catalogue struct {
	// sources says what the programs were built from.
	sources  string
	clusters harness.Job

	mu               sync.Mutex
	storms, others   deck[string]
	random, scripted deck[simulation]
	// packages has, for each of the others, all its tests on the real clock.
	packages deck[harness.Job]
}

func newCatalogue(ctx context.Context, work, only string) (*catalogue, error) {
	pattern, err := regexp.Compile(only)
	if err != nil {
		return nil, err
	}
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	order, err := harness.OrderOf(os.DirFS(root))
	if err != nil {
		return nil, fmt.Errorf("run this in the module's root: %w", err)
	}
	commit, _ := exec.Command("git", "describe", "--always", "--dirty").Output() // a tree without git has only its order
	c := &catalogue{sources: fmt.Sprintf("commit %s, whose own order is %d", strings.TrimSpace(string(commit)), order)}
	b := shelf{harness.Builder{Root: root, Dir: work}, pattern}
	if err := c.addClusters(ctx, b); err != nil {
		return nil, err
	}
	if err := c.addSimulations(ctx, b); err != nil {
		return nil, err
	}
	if err := c.addPackages(ctx, b); err != nil {
		return nil, err
	}
	if len(c.packages.all)+len(c.storms.all)+len(c.others.all)+len(c.random.all)+len(c.scripted.all) == 0 {
		return nil, errors.New("no test matches")
	}
	return c, nil
}

// shelf builds programs that find their data in a copy of the tree.
type shelf struct {
	harness.Builder
	pattern *regexp.Regexp
}

func (s shelf) programs(runtime harness.Runtime, packages ...string) (map[string]harness.Program, error) {
	programs, err := s.Tests(runtime, packages...)
	byPackage := map[string]harness.Program{}
	for _, p := range programs {
		p.Root = filepath.Join(s.Dir, treeCopy)
		byPackage[p.Package] = p
	}
	return byPackage, err
}

func (s shelf) wanted(tests []string) []string {
	return slices.DeleteFunc(tests, func(name string) bool { return !s.pattern.MatchString(name) })
}

// copyTree leaves out what builds make, and the history.
func copyTree(from, to string) error {
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	names := []string{"-R", "-t", to}
	for _, entry := range entries {
		if !slices.Contains([]string{"bin", "dist", ".git"}, entry.Name()) {
			names = append(names, filepath.Join(from, entry.Name()))
		}
	}
	if err := os.MkdirAll(to, 0o755); err != nil {
		return err
	}
	return exec.Command("cp", names...).Run()
}

func (c *catalogue) addClusters(ctx context.Context, s shelf) error {
	if err := copyTree(s.Root, filepath.Join(s.Dir, treeCopy)); err != nil {
		return err
	}
	product, err := s.Product()
	if err != nil {
		return err
	}
	programs, err := s.programs(harness.Ordinary, faults)
	if err != nil {
		return err
	}
	c.clusters = harness.Job{Program: programs[faults], Env: []string{harness.BinaryVariable + "=" + product}}
	tests, err := c.clusters.List(ctx)
	for _, name := range s.wanted(tests) {
		if storm.MatchString(name) {
			c.storms.all = append(c.storms.all, name)
		} else {
			c.others.all = append(c.others.all, name)
		}
	}
	return err
}

func (c *catalogue) addSimulations(ctx context.Context, s shelf) error {
	packages, err := harness.Packages(s.Root, "./internal/...")
	if err != nil {
		return err
	}
	inBubbles, plain := map[string][]string{}, map[string][]string{}
	for _, pkg := range packages {
		simulated, err := harness.SimulatedTests(pkg)
		properties, failure := harness.PropertyTests(pkg)
		if err := errors.Join(err, failure); err != nil {
			return err
		}
		inBubbles[pkg], plain[pkg] = s.wanted(simulated), s.wanted(properties)
	}
	having := func(tests ...map[string][]string) []string {
		return slices.DeleteFunc(slices.Clone(packages), func(pkg string) bool {
			return !slices.ContainsFunc(tests, func(of map[string][]string) bool { return len(of[pkg]) > 0 })
		})
	}
	ordered, err := s.programs(harness.Ordered, having(inBubbles)...)
	if err != nil {
		return err
	}
	ordinary, err := s.programs(harness.Ordinary, append(having(inBubbles, plain), consensus)...)
	if err != nil {
		return err
	}
	ofConsensus, err := harness.Job{Program: ordinary[consensus], Run: seeded.String()}.List(ctx)
	plain[consensus] = append(plain[consensus], s.wanted(ofConsensus)...)
	for _, pkg := range packages {
		for _, name := range inBubbles[pkg] {
			c.add(name, ordered[pkg], ordered[pkg], ordered[pkg], ordinary[pkg])
		}
		for _, name := range plain[pkg] {
			c.add(name, ordinary[pkg])
		}
	}
	return err
}

func (c *catalogue) addPackages(ctx context.Context, s shelf) error {
	all, allErr := harness.Packages(s.Root, "./...")
	writing, writingErr := harness.Packages(s.Root, withLowThresholds...)
	lowered, loweredErr := s.WithLowThresholds()
	if err := errors.Join(allErr, writingErr, loweredErr); err != nil {
		return err
	}
	all = slices.DeleteFunc(all, func(pkg string) bool { return pkg == faults })
	return errors.Join(c.addEach(ctx, s, all), c.addEach(ctx, shelf{lowered, s.pattern}, writing))
}

func (c *catalogue) addEach(ctx context.Context, s shelf, packages []string) error {
	programs, err := s.programs(harness.Ordinary, packages...)
	if err != nil {
		return err
	}
	for _, program := range programs {
		job := c.clusters
		job.Program = program
		job.Root = c.clusters.Root
		tests, listErr := job.List(ctx)
		simulated, simulatedErr := harness.SimulatedTests(program.Package)
		if err := errors.Join(listErr, simulatedErr); err != nil {
			return err
		}
		if tests = slices.DeleteFunc(s.wanted(tests), func(name string) bool { return slices.Contains(simulated, name) }); len(tests) > 0 {
			if job.Run = s.pattern.String(); len(simulated) > 0 {
				job.Skip = harness.Exactly(simulated...)
			}
			c.packages.all = append(c.packages.all, job)
		}
	}
	return nil
}

func (c *catalogue) add(name string, programs ...harness.Program) {
	to := &c.scripted
	if seeded.MatchString(name) && seedsAtOnce[programs[0].Package] > 0 {
		to = &c.random
	}
	to.all = append(to.all, simulation{name, programs})
}

func newSeed() uint64 { return 1 + uint64(rand.Uint32()) }

// drawClusters returns one process, which itself limits how many of its clusters run at once.
func (c *catalogue) drawClusters(cores int) (job harness.Job, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	tests := slices.Concat(c.storms.dealUpTo(1+cores/8), c.others.dealUpTo(2+cores/4))
	job = c.clusters
	job.Run, job.Order, job.Timeout = harness.Exactly(tests...), newSeed(), 30*time.Minute
	job.Args = []string{fmt.Sprint("-seed=", job.Order)}
	return job, len(tests) > 0
}

// drawPackage returns the tests of one on the real clock, shuffled.
func (c *catalogue) drawPackage() (job harness.Job, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.packages.all) == 0 {
		return job, false
	}
	job = c.packages.deal()
	job.Order, job.Timeout = newSeed(), 30*time.Minute
	job.Args = []string{fmt.Sprint("-test.shuffle=", job.Order)}
	return job, true
}

// drawSimulation returns a random run for every two scripted ones, which are many and mostly short.
func (c *catalogue) drawSimulation() (job harness.Job, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	from := &c.scripted
	if len(from.all) == 0 || len(c.random.all) > 0 && rand.N(3) == 0 {
		from = &c.random
	}
	if len(from.all) == 0 {
		return job, false
	}
	test := from.deal()
	job = harness.Job{
		Program: test.programs[rand.N(len(test.programs))], Run: "^" + test.name + "$", Order: newSeed(),
		Timeout: 30 * time.Minute,
	}
	if from == &c.random {
		job.Args = []string{fmt.Sprint("-seed=", newSeed()), fmt.Sprint("-seeds=", seedsAtOnce[job.Package])}
	}
	return job, true
}
