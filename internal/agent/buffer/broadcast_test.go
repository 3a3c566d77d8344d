package buffer

import (
	"testing"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestBroadcastSubscribesToLaterArrivals(t *testing.T) {
	f := newFixture(t)
	held, late, lastPassHeld, lastPassLate := model.TraceID{1}, model.TraceID{2}, model.TraceID{3}, model.TraceID{4}
	f.MarkDropped(held)
	f.MarkDropped(lastPassHeld)
	var reply model.BroadcastReply
	f.MatchBroadcast(1, &model.Broadcast{
		Fingerprints:         []model.Fingerprint{held.Fingerprint(), late.Fingerprint()},
		LastPassFingerprints: []model.Fingerprint{lastPassHeld.Fingerprint(), lastPassLate.Fingerprint()},
	}, &reply)
	requireEqual(t, "matches", []model.TraceID{held, lastPassHeld}, reply.Matches)
	for _, id := range []model.TraceID{held, late, late, lastPassLate} {
		f.MarkDropped(id)
	}
	f.MatchBroadcast(1, &model.Broadcast{}, &reply)
	requireEqual(t, "arrivals", []model.TraceID{late}, reply.Matches)
}
