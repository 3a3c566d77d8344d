package bytesize

import "testing"

func TestSet(t *testing.T) {
	for text, expected := range map[string]Size{"0": 0, "4096": 4096, "64MB": 64_000_000, "64 mb": 64_000_000, "1.5GiB": 3 << 29} {
		var actual Size
		if err := actual.Set(text); err != nil || actual != expected {
			t.Errorf("Set(%q) gave %d, %v; expected %d", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "-1MB", "MB", "12 lines", "9EiB", "1,5GB"} {
		if err := new(Size).Set(text); err == nil {
			t.Errorf("Set(%q) succeeded, expected an error", text)
		}
	}
}

func TestStringIsExact(t *testing.T) {
	for size, expected := range map[Size]string{0: "0", 64 * MB: "64MB", 256 * MiB: "256MiB", GB + 1: "1000000001"} {
		if actual := size.String(); actual != expected {
			t.Errorf("String gave %q, expected %q", actual, expected)
		}
	}
}
