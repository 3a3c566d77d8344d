package settings

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func prepareDocument(t *testing.T, current *Settings, document string, allowWeakerRedaction bool) (Update, *Settings, error) {
	update, err := ParseUpdate([]byte(document), acceptingValidators)
	require.NoError(t, err)
	return current.PrepareUpdate(update, allowWeakerRedaction)
}

func TestWeakerRedactionNeedsTheFlag(t *testing.T) {
	current := applyDocument(t, NewDefault(), `redaction: {keys: [password, 'card.*'], patterns: [sk_.+], card_numbers: true}`)
	for redaction, expected := range map[string]string{
		`{keys: [ssn]}`: "card numbers, the key \"password\", the key \"card.*\", the pattern `sk_.+`.",
		`{keys: [password, card.cvv], patterns: [sk_.+], card_numbers: true}`:          `redacting the key "card.*".`,
		`{keys: ['*PASSWORD*', 'c*', ssn], patterns: [sk_.+, x+], card_numbers: true}`: "",
	} {
		_, _, err := prepareDocument(t, current, "redaction: "+redaction, false)
		if expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expected)
		}
		_, next, err := prepareDocument(t, current, "redaction: "+redaction, true)
		require.NoError(t, err)
		require.EqualValues(t, 2, next.Revision)
	}
}

func TestOldRevisionIsRefused(t *testing.T) {
	first := applyDocument(t, NewDefault(), "edge_services: [web]")
	second := applyDocument(t, first, "edge_services: [web, mobile]\nexport_wait: 1s")
	_, _, err := prepareDocument(t, second, string(first.Encode()), true)
	require.ErrorIs(t, err, ErrConflict)
	require.ErrorContains(t, err, "\n- edge_services: \"mobile\"\n- export_wait: \"1s\"\n+ export_wait: \"6s\"")
	for _, document := range []string{"revision: 1\nexport_wait: 1s", "revision: 2.0\nexport_wait: 2s", "cluster_id: other\nrevision: 9\nexport_wait: 2s"} {
		_, next, err := prepareDocument(t, second, document, false)
		require.NoError(t, err, document)
		require.Equal(t, second.ClusterID, next.ClusterID)
	}
}

func TestPreparedUpdateDoesNotApplyAfterAConcurrentOne(t *testing.T) {
	prepared, _, err := prepareDocument(t, NewDefault(), "redaction: {keys: [ssn]}", false)
	require.NoError(t, err)
	concurrent := applyDocument(t, NewDefault(), "redaction: {card_numbers: true}")
	actual, err := concurrent.ApplyUpdate(prepared)
	require.NoError(t, err)
	require.Same(t, concurrent, actual)
}
