package httpapi

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Scope is a permission that a bearer token grants.
type Scope string

// A token of ScopeAdmin has every scope. Every token has ScopeMonitor, which has no token file.
const (
	ScopeRead    Scope = "read"
	ScopeTrigger Scope = "trigger"
	ScopeAdmin   Scope = "admin"
	ScopeMonitor Scope = "monitor"
)

const minTokenBytes = 16

// tokenTable is keyed by digest, so the time of a lookup reveals nothing about a token.
type tokenTable map[[sha256.Size]byte][]Scope

// GetTokenPath returns the file in a credentials directory that lists the tokens of scope, one per line.
func GetTokenPath(directory string, scope Scope) string {
	return filepath.Join(directory, string(scope)+".token")
}

// ReadToken returns the first token in a token file.
func ReadToken(path string) (string, error) {
	content, err := os.ReadFile(path)
	firstLine, _, _ := strings.Cut(string(content), "\n")
	return strings.TrimSpace(firstLine), err
}

// CreateToken writes one new random token of scope to each of directories.
func CreateToken(scope Scope, directories ...string) error {
	token := fmt.Sprintf("retrace_%s_%s\n", scope, rand.Text())
	for _, directory := range directories {
		if err := os.WriteFile(GetTokenPath(directory, scope), []byte(token), 0o600); err != nil {
			return fmt.Errorf("create %s token: %w", scope, err)
		}
	}
	return nil
}

func loadTokens(directory string) (tokenTable, error) {
	tokens := tokenTable{}
	for _, scope := range []Scope{ScopeRead, ScopeTrigger, ScopeAdmin} {
		path := GetTokenPath(directory, scope)
		content, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("load tokens: %w", err)
		}
		for token := range strings.FieldsSeq(string(content)) {
			if len(token) < minTokenBytes {
				return nil, fmt.Errorf("a token in %s has %d bytes, expected at least %d", path, len(token), minTokenBytes)
			}
			digest := sha256.Sum256([]byte(token))
			tokens[digest] = append(tokens[digest], scope)
		}
	}
	if len(tokens) == 0 {
		return nil, fmt.Errorf("--credentials-dir=%s has no token in read.token, trigger.token or admin.token", directory)
	}
	return tokens, nil
}
