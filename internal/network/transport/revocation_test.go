package transport

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalOfAnAuthorityClosesItsConnections(t *testing.T) {
	for _, role := range []Role{RoleCoordinator, RoleAgent} {
		current, next := createCredentials(t), createCredentials(t)
		networks := map[Role]*Network{RoleCoordinator: newNetwork(t, current, RoleCoordinator), RoleAgent: newNetwork(t, current, RoleAgent)}
		stream, err := networks[RoleAgent].DialStream(t.Context(), startServer(t, networks[RoleCoordinator]), "/stream")
		require.NoError(t, err)
		defer stream.Close()
		_, err = io.ReadFull(stream, make([]byte, len("first")))
		require.NoError(t, err)
		echoByte := func() error {
			if _, err := stream.Write([]byte{1}); err != nil {
				return err
			}
			_, err := stream.Read(make([]byte, 1))
			return err
		}
		installFile := func(name string, directories ...string) {
			var joined []byte
			for _, directory := range directories {
				content, err := os.ReadFile(filepath.Join(directory, string(role), name))
				require.NoError(t, err)
				joined = append(joined, content...)
			}
			require.NoError(t, os.WriteFile(filepath.Join(current, string(role), name), joined, 0o600))
		}

		installFile(authorityFile, current, next)
		installFile(certificateFile, next)
		installFile(keyFile, next)
		networks[role].ReloadCredentials()
		require.NoError(t, echoByte(), role)

		installFile(authorityFile, next)
		networks[role].ReloadCredentials()
		require.Error(t, echoByte(), role)
	}
}
