package harness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Job is one process of a test program.
type Job struct {
	Program
	// Run and Skip are the patterns of go test.
	Run, Skip string
	// Order seeds the property tests, and in the ordered runtime decides every order too.
	Order uint64
	// Args are the tests' own flags, and Env has more variables for them.
	Args, Env []string
	Timeout   time.Duration
}

// Exactly returns the pattern that matches these tests and no other.
func Exactly(tests ...string) string { return "^(" + strings.Join(tests, "|") + ")$" }

// List returns the tests that Run matches.
func (j Job) List(ctx context.Context) ([]string, error) {
	top, _, _ := strings.Cut(j.Run, "/")
	cmd := j.command(ctx, "-test.list=(?:"+top+")")
	names, err := cmd.Output()
	return regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\w*$`).FindAllString(string(names), -1), err
}

func (j Job) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, j.path, args...)
	cmd.Dir = filepath.Join(j.Root, j.Package)
	cmd.Env = slices.Concat(cmd.Environ(), j.Env, []string{fmt.Sprint(SeedVariable, "=", j.Order), "RAPID_NOFAILFILE=true"})
	if j.Runtime == Ordered {
		cmd.Env = append(cmd.Env, orderedEnvironment(j.Order)...)
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = time.Minute
	return cmd
}

// Do runs the job. If ctx ends first, the outcome has only the tests that had ended.
func (j Job) Do(ctx context.Context) (*Outcome, error) {
	args := []string{"-test.v=test2json", "-test.paniconexit0", "-test.timeout=" + j.Timeout.String(), "-test.run=" + j.Run}
	if j.Skip != "" { // a package may have its own
		args = append(args, "-test.skip="+j.Skip)
	}
	if j.Runtime == Ordered {
		args = append(args, "-test.parallel=1")
	}
	var stdout, stderr, events bytes.Buffer
	cmd, began := j.command(ctx, append(args, j.Args...)...), time.Now()
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	if j.Timeout > 0 { // a goroutine that spins in the ordered runtime keeps the program's own timer from firing
		defer time.AfterFunc(j.Timeout+time.Minute, func() { _ = cmd.Process.Signal(syscall.SIGQUIT) }).Stop()
	}
	exit := cmd.Wait()
	if ctx.Err() != nil {
		exit = nil
	}
	convert := exec.Command(j.converter)
	convert.Stdin, convert.Stdout, convert.Stderr = &stdout, &events, os.Stderr
	convert.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // a terminal's interrupt must not end it
	outcome := &Outcome{Job: j, Elapsed: time.Since(began), exit: exit, stderr: stderr.String()}
	return outcome, errors.Join(convert.Run(), outcome.read(&events))
}

// Repeat returns the shell command, for the module's root, that does the job again.
func (j Job) Repeat() string {
	words := []string{"go", "run", "./test/suite", "-runtime", string(j.Runtime), "-order", fmt.Sprint(j.Order)}
	if j.hasLowThresholds {
		words = append(words, "-low-thresholds")
	}
	if j.Run != "" {
		words = append(words, "-run", "'"+j.Run+"'")
	}
	words = append(words, j.Package)
	if len(j.Args) > 0 {
		words = append(words, "--")
	}
	for _, arg := range j.Args {
		if strings.ContainsAny(arg, " ;|$^*()") {
			arg = "'" + arg + "'"
		}
		words = append(words, arg)
	}
	return strings.Join(words, " ")
}
