// Package knownissues holds an expected failure for each open bug.
//
// Each line of testdata/cases.txt has a bug ID, "short" or "long", and a script with its flags. A script drives the real programs or runs a Go test.
// It exits with status 1 if the bug appears, with 0 if the behavior is correct, and with 2 if its setup fails. With --control it omits the
// cause of the bug. Without -strict no exit status fails the test. When you fix a bug, replace its case by a regular test.
package knownissues

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	rootPath      = "../.."
	bugExitStatus = 1
	firstPort     = 6000 // The other tests use 10000 to 32767.
	portsPerCase  = 50
	maxJobCount   = 16
)

var (
	selectedLength = flag.String("reproduce", "", `run the "short" or the "long" cases, which need root, iproute2 and nftables`)
	isStrict       = flag.Bool("strict", false, "fail if a bug does not appear, which can happen by chance")
	isControl      = flag.Bool("control", false, "omit the cause of each bug, and expect correct behavior")

	bugIDPattern    = regexp.MustCompile(`\b[ADHUVWX]\d+\b`)
	timeoutByLength = map[string]time.Duration{"short": 4 * time.Minute, "long": 20 * time.Minute}
)

type knownCase struct {
	bugID, length, script string
	flags                 []string
}

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func loadCases(t *testing.T) (cases []knownCase) {
	for line := range strings.Lines(readText(t, "testdata/cases.txt")) {
		fields := strings.Fields(line)
		require.GreaterOrEqual(t, len(fields), 3, line)
		require.Contains(t, timeoutByLength, fields[1], line)
		script, err := filepath.Abs(filepath.Join("testdata", fields[2]))
		require.NoError(t, err)
		require.FileExists(t, script)
		cases = append(cases, knownCase{fields[0], fields[1], script, fields[3:]})
	}
	return cases
}

func listBugIDs(text string) []string {
	return slices.Compact(slices.Sorted(slices.Values(bugIDPattern.FindAllString(text, -1))))
}

func readKnownIssuesSection(t *testing.T) string {
	_, section, found := strings.Cut(readText(t, rootPath+"/README.md"), "\n## Known issues\n")
	require.True(t, found)
	section, _, _ = strings.Cut(section, "\n## ")
	return section
}

func TestREADMEListsExactlyTheBugsThatHaveACase(t *testing.T) {
	var caseIDs []string
	for _, known := range loadCases(t) {
		caseIDs = append(caseIDs, known.bugID)
	}
	rows := regexp.MustCompile(`(?m)^\|.*`).FindAllString(readKnownIssuesSection(t), -1)
	require.Equal(t, listBugIDs(strings.Join(caseIDs, " ")), listBugIDs(strings.Join(rows, " ")))
}

func TestEachKnownIssueHasAJournalEntry(t *testing.T) {
	paths, err := filepath.Glob(rootPath + "/journal/bug-*.md")
	require.NoError(t, err)
	var journalIDs []string
	for _, path := range paths {
		title, _, _ := strings.Cut(readText(t, path), "\n")
		journalIDs = append(journalIDs, listBugIDs(title)...)
	}
	require.Subset(t, journalIDs, listBugIDs(readKnownIssuesSection(t)))
}

func TestExpectedFailures(t *testing.T) {
	if *selectedLength == "" {
		t.Skip("needs -reproduce")
	}
	require.Contains(t, timeoutByLength, *selectedLength)
	root, err := filepath.Abs(rootPath)
	require.NoError(t, err)
	binaryDirectory := t.TempDir()
	build := exec.CommandContext(t.Context(), "test/knownissues/testdata/build", binaryDirectory)
	build.Dir = root
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)

	basePorts := make(chan int, max(1, min(runtime.NumCPU()/2, maxJobCount)))
	for index := range cap(basePorts) {
		basePorts <- firstPort + index*portsPerCase
	}
	for _, known := range loadCases(t) {
		hasControl := filepath.Base(known.script) != "command_fails.py"
		if known.length != *selectedLength || *isControl && !hasControl {
			continue
		}
		t.Run(known.bugID, func(t *testing.T) {
			t.Parallel()
			basePort := <-basePorts
			defer func() { basePorts <- basePort }()
			expectedStatus := bugExitStatus
			if *isControl {
				expectedStatus, known.flags = 0, append(known.flags, "--control")
			}
			exitStatus, lastLine := runScript(t, known, root, "BINARY_DIRECTORY="+binaryDirectory, "RETRACE_SRC="+root,
				"PATH="+binaryDirectory+":"+os.Getenv("PATH"), fmt.Sprint("BASE_PORT=", basePort))
			report := t.Skipf
			if exitStatus == expectedStatus {
				report = t.Logf
			} else if *isStrict {
				report = t.Errorf
			}
			report("%s exited with status %d, expected %d: %s", filepath.Base(known.script), exitStatus, expectedStatus, lastLine)
		})
	}
}

func runScript(t *testing.T, known knownCase, directory string, variables ...string) (exitStatus int, lastLine string) {
	ctx, cancel := context.WithTimeout(t.Context(), timeoutByLength[known.length])
	defer cancel()
	command := exec.CommandContext(ctx, "python3", append([]string{"-B", known.script}, known.flags...)...)
	command.Dir, command.Env = directory, slices.Concat(os.Environ(), variables, []string{"OTEL_NODE_RESOURCE_DETECTORS=env,host,os,process"})
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	output, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "start python3: %v", err)
	text := strings.TrimSpace(string(output))
	return command.ProcessState.ExitCode(), text[strings.LastIndexByte(text, '\n')+1:]
}
