package yamlfile

import (
	"encoding/binary"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

func TestCheckListsRefusesOnlyJoinedElements(t *testing.T) {
	longLine := strings.Repeat("a", 80)
	for value, isJoined := range map[string]bool{
		">\n  a\n  b": true, ">-\n  a\n  b": true, "\n  a\n  b": true, "\n  - a\n   - b": true, "\n  - a,\n   - b": true,
		"\n  - a\n    b": true, "[a\n  b]": true, "\n  nested:\n    - a\n     - b": true, "*joined": true,
		">\n  " + longLine + "\n  b": true, "\n  - " + longLine + "\n   - b": true,
		"a b": false, "[a - b, c]": false, "[a,\n  b]": false, "\n  - a # Comment.\n\n  - b": false, "|\n  a\n  b": false,
		">\n  a b": false, ">\n  a,\n  b": false, ">\n  a\n\n  b": false, "'a\n  b'": true, `"a\nb c"`: false,
		"\"a\n  b\"": true, "\"a\\\n  b\"": false, "'" + longLine + "\n  b'": true, "\n  - " + longLine + "\n    b": true,
	} {
		document := "other: &joined a\n  b\nlist: " + value + "\n"
		wide, err := binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune("\ufeff"+document)))
		require.NoError(t, err)
		for _, text := range []string{document, "\ufeff" + strings.ReplaceAll(document, "\n", "\r\n"), string(wide)} {
			_, err := Parse([]byte(text))
			require.NoError(t, err, "%q", text)
			err = ListCheck{IsList: func(key string, _ *yaml.Node) bool { return key == "list" }}.CheckText([]byte(text))
			if isJoined {
				require.ErrorContains(t, err, "list: YAML joins", "%q", text)
			} else {
				require.NoError(t, err, "%q", text)
			}
		}
	}
}
