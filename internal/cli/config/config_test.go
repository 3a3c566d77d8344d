package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func newFlags() *pflag.FlagSet {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	RegisterFileFlag(flags)
	for _, name := range []string{"host", "data-dir", "zone", "name"} {
		flags.String(name, "default", "")
	}
	flags.StringSlice("peers", []string{"default"}, "")
	flags.Duration("retention", 0, "")
	return flags
}

func TestPrecedenceIsFlagThenVariableThenFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	if err := os.WriteFile(path, []byte("\ufeffhost: file\r\ndata_dir: file\r\nzone: 007\r\npeers: [a, b]\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("RETRACE_CONFIG", path)
	t.Setenv("RETRACE_HOST", "variable")
	t.Setenv("RETRACE_DATA_DIR", "variable")
	flags := newFlags()
	if err := flags.Parse([]string{"--host=flag"}); err != nil {
		t.Fatal(err)
	}
	if err := Apply(flags); err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]string{"host": "flag", "data-dir": "variable", "zone": "007", "peers": "[a,b]", "name": "default"} {
		if actual := flags.Lookup(name).Value.String(); actual != expected {
			t.Errorf("--%s is %q, expected %q", name, actual, expected)
		}
	}
}

func TestListElementsAreTrimmed(t *testing.T) {
	t.Setenv("RETRACE_PEERS", "a, b ,")
	flags := newFlags()
	if err, actual := Apply(flags), flags.Lookup("peers").Value.String(); err != nil || actual != "[a,b]" {
		t.Errorf("--peers is %s with error %v, expected [a,b]", actual, err)
	}
}

func TestErrorsNameTheirSource(t *testing.T) {
	for content, expected := range map[string]string{
		"host: a\nhots: b":           `line 2: unknown setting "hots"`,
		"data-dir: a\ndata_dir: b":   "line 2: data-dir is already set on line 1",
		"\nretention: 5":             "line 2: retention",
		"host: [a]":                  "line 1: host: expected a value of type string",
		"host:":                      "line 1: host: expected a value",
		"peers: [{a: b}]":            "line 1: peers: expected a list of scalar values",
		"- host":                     "line 1: expected one mapping",
		"host: a\n---\nzone: b":      "line 2: expected one YAML document",
		"config: other.yaml":         "unknown setting",
		strings.Repeat("#", 1<<20+1): "file exceeds",
	} {
		if err := applyYAML(newFlags(), []byte(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	t.Setenv("RETRACE_RETENTION", "long")
	if err := Apply(newFlags()); err == nil || !strings.Contains(err.Error(), "RETRACE_RETENTION") {
		t.Errorf("error is %v, expected the variable's name", err)
	}
}

func FuzzFileNeverOverridesAFlag(f *testing.F) {
	for _, seed := range []string{"", "# comment", "---\n", "host: &a x\nzone: *a\npeers: [*a]"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		flags := newFlags()
		if err := flags.Set("host", "flag"); err != nil {
			t.Fatal(err)
		}
		if _ = applyYAML(flags, content); flags.Lookup("host").Value.String() != "flag" {
			t.Fatal("the file changed --host")
		}
	})
}
