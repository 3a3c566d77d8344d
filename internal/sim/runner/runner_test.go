package runner

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/client"
)

func TestFailedCoordinatorLeavesTheRotation(t *testing.T) {
	api := newCoordinatorAPI(make([]string, 3), "", 0)
	actual := make([]int, 3)
	for range 9 {
		api.nextIndex.Add(1)
		err := api.callAnyCoordinator(t.Context(), nil, time.Minute, func(_ context.Context, node *client.Client) error {
			index := slices.Index(api.clients, node)
			if actual[index]++; index == 1 {
				return errors.New("unreachable")
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if expected := []int{3, 1, 6}; !slices.Equal(expected, actual) {
		t.Errorf("expected call counts %v, actual %v", expected, actual)
	}
}

func TestCPUCounterAddsUpAcrossARestart(t *testing.T) {
	var counter cpuCounter
	for _, value := range []string{"4", "9.5", "unparsable", "2"} {
		counter.update("# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total " + value + "\n")
	}
	if expected := (cpuCounter{earlierSeconds: 9.5, latestSeconds: 2}); counter != expected {
		t.Errorf("expected %+v, actual %+v", expected, counter)
	}
}

func TestParseDeclaredFaultResolvesNodes(t *testing.T) {
	for text, expected := range map[string][]string{
		"pause,machine=1,4,6":      {"b", "d"},
		"pause,host=c,4,6":         {"c"},
		"kill,coordinator=c1,4,99": {"c1"},
		"pause,machine=2,4,6":      nil,
		"pause,host=e,4,6":         nil,
		"pause,host=c,6,4":         nil,
		"pause,host=c,NaN,4":       nil,
		"pause,host=c":             nil,
	} {
		actual, err := parseDeclaredFault(text, []string{"a", "b", "c", "d"}, 2)
		if !slices.Equal(expected, actual.Nodes) || (err != nil) != (expected == nil) {
			t.Errorf("%s: expected nodes %v, actual %v, error %v", text, expected, actual.Nodes, err)
		}
	}
}

func FuzzParseDeclaredFault(f *testing.F) {
	f.Add("pause,machine=1,4,6")
	f.Fuzz(func(t *testing.T, text string) {
		if actual, err := parseDeclaredFault(text, []string{"a", "b"}, 2); err == nil && (len(actual.Nodes) == 0 || actual.EndS < actual.StartS) {
			t.Fatalf("accepted %+v", actual)
		}
	})
}
