// Package config fills flags from RETRACE_* environment variables and from a YAML file. Each function sets only
// flags that are not yet set, so the order of calls is the order of precedence.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/dalmora-pay/retrace/internal/encoding/yamlfile"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

const (
	fileFlagName  = "config"
	commaListType = "stringSlice"
)

// RegisterFileFlag adds --config, which Apply reads.
func RegisterFileFlag(flags *pflag.FlagSet) {
	flags.String(fileFlagName, "", "YAML file that maps flag names to values")
}

// Apply fills parsed flags from the environment, then from the file that --config names.
func Apply(flags *pflag.FlagSet) error {
	if err := ApplyEnvironment(flags); err != nil {
		return err
	}
	if path := flags.Lookup(fileFlagName).Value.String(); path != "" {
		if err := ApplyFile(flags, path); err != nil {
			return err
		}
	}
	flags.VisitAll(trimListElements)
	return nil
}

// trimListElements reads the argument "a, b," of a comma-separated flag as a and b.
func trimListElements(flag *pflag.Flag) {
	if flag.Value.Type() == commaListType && flag.Changed {
		_ = setValues(flag, flag.Value.(pflag.SliceValue).GetSlice()...) // Any string is valid.
	}
}

// setValues sets a scalar flag to its one value, without a final line break. A list flag gets one element for each line of
// values, and a comma-separated flag also splits them at commas.
func setValues(flag *pflag.Flag, values ...string) error {
	flag.Changed = true
	list, isList := flag.Value.(pflag.SliceValue)
	if !isList {
		return flag.Value.Set(strings.TrimRight(values[0], "\r\n"))
	}
	elements := []string{}
	for _, value := range values {
		if flag.Value.Type() == commaListType {
			value = strings.ReplaceAll(value, ",", "\n")
		} else if !strings.Contains(value, "\n") {
			elements = append(elements, value)
			continue
		}
		for line := range strings.Lines(value) {
			if line = strings.TrimSpace(line); line != "" {
				elements = append(elements, line)
			}
		}
	}
	return list.Replace(elements)
}

// ApplyEnvironment sets a flag such as --buffer-size from RETRACE_BUFFER_SIZE, unless that is empty.
func ApplyEnvironment(flags *pflag.FlagSet) error {
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "RETRACE_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && !flag.Changed {
			if err := setValues(flag, value); err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", variable, err))
			}
		}
	})
	return errors.Join(failures...)
}

// ApplyFile sets flags from a YAML mapping. A key is a flag name, with hyphens or underscores.
func ApplyFile(flags *pflag.FlagSet, path string) error {
	content, err := filesystem.ReadPrefix(path, yamlfile.MaxBytes+1)
	if err != nil {
		return fmt.Errorf("read configuration: %w", err)
	}
	if err := applyYAML(flags, content); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func applyYAML(flags *pflag.FlagSet, content []byte) error {
	entries, err := parseMapping(content)
	if err != nil {
		return err
	}
	lineByName, listKeys := map[string]int{}, map[string]bool{}
	for ; len(entries) > 0; entries = entries[2:] {
		key, name := entries[0], strings.ReplaceAll(entries[0].Value, "_", "-")
		flag := flags.Lookup(name)
		switch {
		case flag == nil || name == fileFlagName:
			return fmt.Errorf("line %d: unknown setting %q; the settings are the flags that --help lists", key.Line, key.Value)
		case lineByName[name] != 0:
			return fmt.Errorf("line %d: %s is already set on line %d", key.Line, name, lineByName[name])
		case !flag.Changed:
			_, listKeys[key.Value] = flag.Value.(pflag.SliceValue)
			if err := setFlag(flag, entries[1]); err != nil {
				return fmt.Errorf("line %d: %s: %w", key.Line, name, err)
			}
		}
		lineByName[name] = key.Line
	}
	return yamlfile.ListCheck{IsList: func(key string, _ *yaml.Node) bool { return listKeys[key] }}.CheckText(content)
}

// parseMapping returns alternating keys and values. An empty document has none.
func parseMapping(content []byte) (entries []*yaml.Node, err error) {
	root, err := yamlfile.Parse(content)
	if err != nil || root == nil {
		return nil, err
	}
	if root.Kind != yaml.MappingNode {
		return nil, fmt.Errorf("line %d: expected one mapping from setting names to values", root.Line)
	}
	return root.Content, nil
}

func setFlag(flag *pflag.Flag, value *yaml.Node) error {
	value = cmp.Or(value.Alias, value)
	nodes, expected := []*yaml.Node{value}, "a value of type "+flag.Value.Type()
	_, isList := flag.Value.(pflag.SliceValue)
	if isList && value.Kind == yaml.SequenceNode {
		nodes, expected = value.Content, "a list of scalar values"
	}
	var values []string
	for _, node := range nodes {
		// YAML reads the unquoted value !text as an empty one with a custom tag.
		if node = cmp.Or(node.Alias, node); node.Kind != yaml.ScalarNode || node.ShortTag() == "!!null" || !strings.HasPrefix(node.ShortTag(), "!!") {
			return errors.New("expected " + expected)
		}
		values = append(values, node.Value)
	}
	return setValues(flag, values...)
}
