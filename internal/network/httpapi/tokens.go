package httpapi

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"
)

// Scope is a permission that a bearer token grants.
type Scope string

// A token of ScopeAdmin has every scope, and every token has ScopeMetrics.
const (
	ScopeRead    Scope = "read"
	ScopeTrigger Scope = "trigger"
	ScopeAdmin   Scope = "admin"
	ScopeMetrics Scope = "metrics"
)

var allScopes = []Scope{ScopeTrigger, ScopeRead, ScopeAdmin, ScopeMetrics}

const (
	minTokenBytes = 16
	byteOrderMark = "\uFEFF"
	namePrefix    = "name="
)

type namedToken struct{ secret, name string }

// tokenNames is keyed by digest, so the time of a lookup reveals nothing about a token.
type tokenNames map[[sha256.Size]byte]string

// GetTokenPath returns the file in a credentials directory that lists the tokens of scope, one per line.
func GetTokenPath(directory string, scope Scope) string {
	return filepath.Join(directory, string(scope)+".token")
}

// ReadToken returns the first token in a token file.
func ReadToken(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	tokens, err := parseTokenFile(path, content)
	if err != nil || len(tokens) == 0 {
		return "", cmp.Or(err, fmt.Errorf("%s has no token", path))
	}
	return tokens[0].secret, nil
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

func indexTokenFile(path string, content []byte) (tokenNames, error) {
	tokens, err := parseTokenFile(path, content)
	names := tokenNames{}
	for _, token := range tokens {
		names[sha256.Sum256([]byte(token.secret))] = token.name
	}
	return names, err
}

// parseTokenFile reads lines of the form "TOKEN [name=NAME] [# comment]". An error never quotes the file's content.
func parseTokenFile(path string, content []byte) (tokens []namedToken, err error) {
	if bytes.IndexByte(content, 0) >= 0 {
		return nil, fmt.Errorf("%s has a zero byte, as in UTF-16: save it as UTF-8", path)
	}
	// Each of several concatenated files may start with a byte order mark.
	text := strings.NewReplacer(byteOrderMark, "", "\r\n", "\n", "\r", "\n").Replace(string(content))
	for index, line := range strings.Split(text, "\n") {
		words := strings.Fields(line)
		if start := slices.IndexFunc(words, func(word string) bool { return word[0] == '#' }); start >= 0 {
			words = words[:start]
		}
		if len(words) == 0 {
			continue
		}
		token, err := parseTokenLine(words)
		if err != nil {
			return nil, fmt.Errorf("line %d of %s %w", index+1, path, err)
		}
		token.name = cmp.Or(token.name, fmt.Sprintf("%s:%d", filepath.Base(path), index+1))
		tokens = append(tokens, token)
	}
	return tokens, nil
}

func parseTokenLine(words []string) (token namedToken, err error) {
	token.secret = words[0]
	isValidForm := len(words) == 1
	if len(words) == 2 {
		token.name, isValidForm = strings.CutPrefix(words[1], namePrefix)
	}
	switch {
	case !isValidForm || strings.HasPrefix(token.secret, namePrefix):
		err = errors.New(`is not of the form "TOKEN", "TOKEN name=NAME" or "# comment"`)
	case len(token.secret) < minTokenBytes:
		err = fmt.Errorf("has a token of %d bytes, expected at least %d", len(token.secret), minTokenBytes)
	case strings.ContainsFunc(token.secret, func(c rune) bool { return c < '!' || c > '~' || strings.ContainsRune("\"'`", c) }):
		err = errors.New("has a quotation mark or a character that is not printable ASCII in its token")
	case !strings.ContainsFunc(token.secret, func(c rune) bool { return unicode.IsLetter(c) || unicode.IsDigit(c) }):
		err = errors.New("has no letter or digit: start a comment with #")
	}
	return token, err
}
