package settings

import "bytes"

// pattern is the literal parts of a text in which * stands for any bytes. The nil pattern matches everything.
type pattern [][]byte

func compilePattern(text string) pattern {
	if text == "" {
		return nil
	}
	return bytes.Split([]byte(text), []byte("*"))
}

func (p pattern) matchesText(text []byte) bool {
	if len(p) <= 1 {
		return p == nil || bytes.Equal(p[0], text)
	}
	text, found := bytes.CutPrefix(text, p[0])
	for index := 1; found && index < len(p)-1; index++ {
		_, text, found = bytes.Cut(text, p[index])
	}
	return found && bytes.HasSuffix(text, p[len(p)-1])
}

// matchesPresentText is matchesText for a value that is absent if it is empty.
func (p pattern) matchesPresentText(text []byte) bool {
	return p == nil || len(text) > 0 && p.matchesText(text)
}
