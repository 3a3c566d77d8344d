package traversal

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestTraceTableAgreesWithMap(t *testing.T) {
	const idCount = 3 * minTableLength
	table, expected, random := newTraceTable(), map[model.TraceID]*trace{}, rand.New(rand.NewPCG(1, 0))
	toggleTrace := func(id model.TraceID) {
		switch actual := table.findTrace(id); {
		case actual != expected[id]:
			t.Fatalf("trace %s: expected %p, actual %p", id, expected[id], actual)
		case actual == nil:
			expected[id] = &trace{id: id}
			table.addTrace(expected[id])
		default:
			table.removeTrace(actual)
			delete(expected, id)
		}
	}
	for range 3 * idCount {
		var id model.TraceID
		binary.LittleEndian.PutUint32(id[:], random.Uint32N(idCount))
		toggleTrace(id)
	}
	for id := range expected {
		toggleTrace(id)
	}
	if table.count != 0 || len(table.slots) != minTableLength {
		t.Errorf("expected no trace in %d slots, actual %d in %d", minTableLength, table.count, len(table.slots))
	}
}
