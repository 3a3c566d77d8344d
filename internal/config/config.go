// Package config fills flags from RETRACE_* environment variables and from a YAML file. Each function sets only
// flags that are not yet set, so the order of calls is the order of precedence.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/dalmora-pay/retrace/internal/filesystem"
)

const (
	fileFlagName = "config"
	maxFileBytes = 1 << 20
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

// trimListElements reads the comma-separated list "a, b," as a and b.
func trimListElements(flag *pflag.Flag) {
	if flag.Value.Type() != "stringSlice" || !flag.Changed {
		return
	}
	list, trimmed := flag.Value.(pflag.SliceValue), []string{}
	for _, element := range list.GetSlice() {
		if element = strings.TrimSpace(element); element != "" {
			trimmed = append(trimmed, element)
		}
	}
	_ = list.Replace(trimmed) // Any string is valid.
}

// ApplyEnvironment sets a flag such as --buffer-size from RETRACE_BUFFER_SIZE, unless that is empty.
func ApplyEnvironment(flags *pflag.FlagSet) error {
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "RETRACE_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && !flag.Changed {
			if err := flags.Set(flag.Name, value); err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", variable, err))
			}
		}
	})
	return errors.Join(failures...)
}

// ApplyFile sets flags from a YAML mapping. A key is a flag name, with hyphens or underscores.
func ApplyFile(flags *pflag.FlagSet, path string) error {
	content, err := filesystem.ReadPrefix(path, maxFileBytes+1)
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
	lineByName := map[string]int{}
	for ; len(entries) > 0; entries = entries[2:] {
		key, name := entries[0], strings.ReplaceAll(entries[0].Value, "_", "-")
		flag := flags.Lookup(name)
		switch {
		case flag == nil || name == fileFlagName:
			return fmt.Errorf("line %d: unknown setting %q; the settings are the flags that --help lists", key.Line, key.Value)
		case lineByName[name] != 0:
			return fmt.Errorf("line %d: %s is already set on line %d", key.Line, name, lineByName[name])
		case !flag.Changed:
			if err := setFlag(flag, entries[1]); err != nil {
				return fmt.Errorf("line %d: %s: %w", key.Line, name, err)
			}
			flag.Changed = true
		}
		lineByName[name] = key.Line
	}
	return nil
}

// parseMapping returns alternating keys and values. An empty document has none.
func parseMapping(content []byte) (entries []*yaml.Node, err error) {
	if len(content) > maxFileBytes {
		return nil, fmt.Errorf("file exceeds %d bytes", maxFileBytes)
	}
	for decoder := yaml.NewDecoder(bytes.NewReader(content)); ; {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return entries, nil
		} else if err != nil {
			return nil, err
		}
		switch root := document.Content[0]; {
		case root.ShortTag() == "!!null":
		case root.Kind != yaml.MappingNode || entries != nil:
			return nil, fmt.Errorf("line %d: expected one mapping from setting names to values", root.Line)
		default:
			entries = root.Content
		}
	}
}

func setFlag(flag *pflag.Flag, value *yaml.Node) error {
	if value.Alias != nil {
		value = value.Alias
	}
	if list, isList := flag.Value.(pflag.SliceValue); isList && value.Kind == yaml.SequenceNode {
		var elements []string
		if err := value.Decode(&elements); err != nil {
			return errors.New("expected a list of scalar values")
		}
		return list.Replace(elements)
	}
	if value.Kind != yaml.ScalarNode || value.ShortTag() == "!!null" {
		return fmt.Errorf("expected a value of type %s", flag.Value.Type())
	}
	return flag.Value.Set(value.Value)
}
